# Goals of 0.4.0

The state after the last of four landings, misses first. All testers were models. [The manual](../docs/performance.md) has the current figures, and
[where the time goes](where-the-time-goes.md) the two runs of the fleet. The last commit that changes the product is e50e58b4. The fleet, the final check and the comparisons ran on 7361bd42,
which lacks [two](bugs/bug-two-seeds-of-0.4.0.md) [small](bugs/bug-returning-node-takes-a-third-log.md) sets of fixes.

## Missed

| Goal | Result |
|---|---|
| Disk mix: 4 times FoundationDB for each core | [2.1-2.2 times](measurements/disk-mix.md#the-last-comparison), but that build of FoundationDB was a third slower than the earlier one, which gave 1.4-1.8. It is 1.5 times 0.3.0. Storage is at [three times its limit](disk-mix-profile.md). |
| The same: a read-only p99 below FoundationDB's | Not established: 112-147 ms against 152-205 in the last comparison, but FoundationDB had 95-103 in the earlier one |
| The same: 30,000/s at a p99 of 20 ms | At best 14 ms read-only and 23 ms writing |
| Fleet at 250,000/s: p99 of 50 and 100 ms, and no recovery | The rate held for 5 minutes with 522 GB, at **770 and 1,245 ms**, with two recoveries. |
| Fleet: 1,000,000/s | **391,000/s**. The packets alone limit these machines to 1,400,000/s. |
| Fleet: commits resume within 1 s of a log's loss | 0.91-1.29 s |
| Fleet: a storage machine is replaced, and p99 at most doubles | Three copies after 110 s, without an outage. The p99 tripled around one recovery. |
| Fleet: an availability zone is cut off | 0.92 s, and nothing lost. **Its return stopped commits for 7.1 s,** for an unknown reason. |
| Fleet: a restore to a moment during the faults | **Impossible: the backup does not keep up at 250,000/s,** and lost its window. An earlier moment equaled the record. |
| 20,000 fresh seeds pass | 7,776 passed on e50e58b4, in the time that was left. About 7,000 on b438281d had one hang, which is fixed. **Seed 640000938 still fails:** a fourth member copies too slowly. |
| Local fleet: 5 cores; p99 of 10 and 20 ms | [7.2-7.8 cores](measurements/final-comparison.md), against 15.9-16.5 for 0.3.0; 11-65 and 16-97 ms |
| In memory: 70,000/s for each core | 45,300-46,500 at a writing p99 of 90-211 ms. 0.3.0 has 33,400-37,000, and the baseline 45,600-56,000. |
| The main job is no slower for the new features | It is 1.5 times as fast from disk, and 1.3 times at 250,000/s. **Its peak in memory is 5% below that of 0.3.0,** and 13% for each core, for an unknown reason. |
| Light client: 80 µs | [244 µs](light-client.md) |
| One slow proxy; `fleet-large`; hot keys | The others' p99 rises by 63% for 33 s; the sequencer is 66% busy (both simulated); not compared again. [Each has its limit](limits-of-messages.md). |
| Cache hits of 60% | 31-42% |
| Cold scan of 25 µs; no operation 10% slower than with RocksDB | 24-32 µs; values of 100 kB are 19% slower |
| One real node with 40 GB | Two loads timed out. Reads ran only at 12 GB. The missing keys after the unfinished load were not audited. |
| Moves that copy files; rebuilds from all sources | Not built. [Designs](repair.md) exist. |
| 90% of the peak at three times the capacity | [97% simulated, and 70-78% on processes](read-overload.md), from 14-20% |
| 20,000 TLS clients in 15 s | 18.0, 15.2 and 14.9 s |
| No transaction over twice the commit gap | The gaps are 32-44 and 170-175 ms, but the slowest transaction after a pause took 508-819 ms. |
| A restore that grows with the nodes | 101-112 MB/s on one machine, and 37 MB/s on the fleet |
| 64 consumers take 32 times the items of one | [24-26 times](queues.md). With 512 idle ones, an item takes 26 attempts at 2-4 items/s. |
| Feeds: 1,000 subscribers within 20 ms | [13-17 ms](change-feeds.md) in four or more processes, but 33-55 ms in one or in Python |
| Code layout | The drain table and separate scenario tests are not built. Of the renames, `salvage`, `stranded`, `seed`, `branch`, `lane`, `adoption`, `abandoned` and `continuous` remain. |

## Met

| Goal | Result |
|---|---|
| No known loss or wrong answer | The README lists none. The three known losses of `recover` [are fixed](loss-oracle.md), and so are about ten more bugs that the search found, **so others probably exist.** See the limits below. |
| The independent check | [No violation](final-check.md) in 231,378 attempts of Python and Go clients under 30 faults, and in 23 restores. It broke two fixes, which were repaired and tested again. |
| Compatibility | [Data of both releases opens](final-regressions.md) after a kill under load, and the client of 0.3.0 runs through the upgrade. One promise had become weaker, and is restored. |
| Incarnations, the recovery plan, no code for 0.2.0 | Built |
| The native engine as the default, with a conversion in place | [Done](engine-selection.md). A cold get takes 9-11 µs, and the disk use after overwrites is 1.12-1.44 times the data. |
| Device reads and write amplification at 200 times the memory; a hot tenant in 10 s | 1.01, 2.1 and 9-10; 8.1 s (all simulated) |
| A light neighbor leaves a writer 80% | 102, 120 and 120% on an idle machine. On a loaded one, 9 of 10 runs failed, with 56-81%. |
| Idle watches; a team that is down during a recovery; a stalling log disk | [0.01 MB/s](idle-watches.md); [commits finish](outcomes-from-the-logs.md); replaced within 20 s (simulated) |
| [Availability zones](availability-zones.md), backup, clones, exports and imports | Built. No container image was built, and no pod ran. |
| [Expiry](expiry.md), feeds, queues, tenant status, FoundationDB's missing API, the portable client | Built, and used through Python and Go under faults. A renewal runs at 92-96% of a plain write. |
| The manual | About 25,000 words, mostly by moving mechanisms to `docs/design/`. [It sufficed](manual.md) for a model as a new user, who did not run the `apt` and systemd steps. |

## Limits of those results

- A witness of a lost commit is forgotten if it and the controller both fail within about 500 ms, after all logs have returned on old disks. Quarantined copies without a `former-copy` file stay unread.
- A value of 0.3.0 that begins with the random 12-byte [deadline marker](../docs/design/encoding.md) loses 20 bytes in the upgrade.
- A superseded generation that reaches no other node misses revocations. The client's SIGSEGV has only a probable cause, and did not recur on the fleet. Seed 940005835 is pinned by a known-issue test.
- No independent tester has resumed a real log from a memory snapshot.
- The checkers `history` and `power_loss` **fail unchanged,** at the documented wait for `recover`. Copies that run that command pass.
- 182 of 187 reproducers pass, about 30 of them after a port. Four fail as in 0.3.0, and the light neighbor passes only on an idle machine. Three more need an idle machine.
- All 483 seeded bugs ran at f7df38b6, and the ten survivors now have tests. Only the new or changed ones ran later.
- Seeds do not run mapped reads or the sampling of `tenant status`. None has reached the move of a log from a stalling disk, or the refusal of a read for the event loop's queue.
- Not timed alone and alternately on an idle machine: the four changes of the [value cache](value-cache.md), the engine's prefetch, the [row heap](row-heap.md), the hot tenant and the overload changes.
- No second model has reviewed the tests of 228e6aa8, 3f273147 and e50e58b4, or the new limits in `BusySequencerNodeGivesUpItsResolver`.
- The README's `make run` and first transaction work in a fresh clone. The full CI passed at e50e58b4. The later commits change only Markdown files.
