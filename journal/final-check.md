# The independent check of 0.4.0

The tester was a model that wrote none of the product. It took the promises from the brief and the manual, and wrote its own recorders, fault driver and checker.
Those programs are not in this repository. All runs used real processes on one 32-core machine, beside builds and other tests, so the times are not benchmarks.

## Promises and their checks

| Promise | Check of the record |
|---|---|
| A commit is durable before its acknowledgment, and survives two lost zones or a power loss | Each writing attempt sets a marker to its versionstamp. The final read has the marker of every acknowledged commit. |
| Transactions are strictly serializable | The commits are replayed in versionstamp order. Each serializable read has the same result at its commit, and each commit version exceeds all that any client knew before. |
| Read versions are fresh | None is below a version that any client of any tenant had received before the attempt began. |
| Transactions are atomic, and an aborted one never appears | The final rows equal the replay. No aborted attempt has a marker. |
| A request may fail, but is never answered wrongly | Each read equals the replay at its read version, under the attempt's own writes. That includes attempts that abort later. |
| Outcomes are known, so the retry loop applies a transaction once | Only retryable errors and the client's own timeouts occur. The marker decides the commits that timed out, or whose client was killed. |
| Tenants are isolated | All use the same keys, with their own credentials. No read or write of another tenant succeeds. |
| A watch fires only for a committed change, and survives faults | Each fired watch has a later commit of its key or feed. None is open at the end if such a commit is 12 s old. |
| A restore or clone equals the tenant at one version | Every row equals the replay at the printed version, and sampled keys keep their deadlines. A restore to a time has all commits from 250 ms before it, and none that began later. |
| A key expires, and never early | Each clear by the cluster removes a key with a deadline, and no client sees it before that deadline. No due key remains at the end. |
| A feed has no gap and no repeat | The feed has the mutations of each commit in its prefix, and no others. Each subscriber's read is the exact slice from its position. |
| A claim neither repeats nor hides an item | Each claimed row exists at the read version and at the commit. An empty result means an empty range. No item is taken twice. |
| A mapped read equals its separate reads | It is compared with the replay, at the read version and at the commit. |
| The loss of an availability zone and one more zone costs under 2 s | The longest gap between acknowledgments is measured, and not asserted. |
| The cluster repairs itself | It becomes fully replicated within 120 s, `verify` and `backup verify` pass, and no process exits. |

## Method

One command sets up the cluster, injects faults for 300 s, reads everything back and checks the record, in about 8 minutes.

- **Cluster:** 18 nodes with TLS, in nine zones and three availability zones, on 4 cores. Two teams hold 690 MB on the native engine, with `--memory 256MiB`. An encrypted backup runs to a directory.
- **Clients:** for each of five tenants, one process with the unchanged Python binding 7.3.79 and one with the unchanged Go binding. Neither binding has a mapped read, so both call the C function on the binding's transaction.
- **Faults:** 21 kinds. An availability zone and a further zone are killed, paused or partitioned. An availability zone is wiped, or partitioned for 15 s. One or all lose power, by a shutdown of ext4 that discards unsynchronized writes.
  Two zones are killed, terminated, paused or wiped, and one is partitioned in one or both directions, or drained and replaced while another is killed. All nodes are killed, replies are lost, connections are reset,
  role counts change, the page cache is evicted, and clients are killed or paused.
- **Copies:** tenants are restored to versions and times and cloned during the faults. At the end, all tenants are restored into a second cluster.

Each run also plants 18 violations in copies of its record, one at a time. Two shorter runs used builds with seeded bugs:

| Seeded bug | Report |
|---|---|
| `claimed_row_adds_no_conflict` | 158 items taken twice |
| `expiry_sweep_reads_no_key` | 11 early clears, and 29 of keys without a deadline |
| `feed_range_clear_is_not_clipped` | 1,339 commits with changes outside the prefix |
| `log_reports_before_sync` | The clients never finished after four power losses, so the run failed before its record was checked. |

Not covered: wrong clocks, full or damaged disks, S3, exports, feed retention, quotas under faults, and more than about 700 attempts a second.

## Result at 7361bd42

The last product commit had no violation in 231,378 attempts, and all 18 planted violations were caught. The run took 455 s, with 30 faults and 49 generations.

| Count | Python | Go |
|---|---|---|
| Attempts | 82,860 | 148,518 |
| Commits | 40,233 | 84,503 |
| Point and range reads | 58,269 | 121,154 |
| Mapped reads | 3,859 | 8,333 |
| Keys that expired | 4,449 | 9,094 |
| Changes delivered to subscribers | 196,892 | 197,025 |
| Queue items taken | 4,685 | 7,274 |
| Watches fired | 8,962 | 9,433 |

All 23 copies equalled the record: 10 restores to a version, 5 to a time, 3 clones, and 5 tenants in a second cluster. Two further times had no sample, as the manual permits; a version that the error named was restored instead.
The backup kept one window. Of 345 commits whose client timed out or was killed, 264 applied. Of 1,561 accesses to another tenant, 1,504 were denied and 57 timed out.

| Time (s) | Median | p99 | Maximum |
|---|---|---|---|
| From a deadline to its clear, outside faults | 0.22 | 0.97 | 2.6 |
| The same over the whole run, outages and restarts of all nodes included | 0.29 | 4.0 | 28.8 |
| From a commit to its watch; some clients were partitioned for 15 s | 0.02 | 0.25 | 15.9 |

The four timed losses of an availability zone stopped commits for 0.35, 0.40, 0.60 and 0.92 s.

The same check passed at f7df38b6, 2edf54cd, 8aaae948 and e9a586fd, with 754,849 further attempts. Of their 26 timed losses, 25 stopped commits for at most 1.3 s, and **one for 3.69 s**.
In it, two logs on different file systems answered 0.9 s late at the same instant, and the recruitment was slow too. A stall of the machine's one disk is likely, but was not measured.

## Four earlier checkers

Other models wrote these random-fault checkers; they are not in this repository either. Each ran for 10 minutes at 7361bd42.

| Checker | Unchanged | With the documented command |
|---|---|---|
| `storage_model` | Passes: 6.3 million mutations, 623,216 reads | |
| `moves` | Passes | |
| `history` | **Fails, without an audit** | Passes: 260,813 attempts, 3 commands |
| `power_loss` | **Fails, without an audit** | Passes: 31 power losses, 3 commands |

Both failures are a documented wait. Every node restarts while a log's or a coordinator's disk is wiped or old, and the cluster waits for `recover --accept-data-loss`; those checkers expect it to continue unattended.
They stopped likewise at f7df38b6. Copies of them run that command after a wait of 15 s, and still require every acknowledged commit.

The copy of `history` has a second change, which no other model has reviewed. It counts a watch as a read, because a watch adds a read conflict. An earlier run had reported 124 aborted blind writes, and each had a watch.

## Disaster recovery

A second program draws disasters for 12 nodes under writes: power losses with lost disks, lost or old logs, lost teams during moves, marked, staggered and unmarked restores, slow openings, and restarts while a plan is accepted.
It follows [the manual](../docs/disaster-recovery.md), and requires every acknowledged commit that the accepted plan did not list. Where it knows that a present disk holds a commit, it requires that one in any case.
It audited 264 disasters on six commits from f7df38b6 on; the last 23 ran on the source of 7361bd42. Up to 112 of the first also credited a refused plan's losses.
Scripted cases covered clean restarts before a drain, new machines during a recovery, reservations, a queue over its quota, revocations, and nodes and clients of 0.3.0.

| Finding | Fix | Retest |
|---|---|---|
| A revoked administrator stopped the cluster through an isolated node, within the 10 s of its lease. | d7510fec | Refused after 0, 3 and 12 s, with one or two isolated nodes |
| A recovery waited for logs that lacked a committed version. When the only witness restarted, it continued unattended and lost acknowledged commits. | f8031ee3 | Six variants wait, also if the witness is wiped or all nodes restart. `recover` lists the loss, and returning disks prevent it. |

Four further reports were the tester's errors. Twice the oracle required rows that were newer than the last copy. Once its operator omitted a node that `status` told it to name.
Once it lacked the remedy for a quarantined copy, which restored service when the tester applied it afterwards.

**Not tested:** a log that resumes from a snapshot of its memory, because CRIU does not run on this machine's kernel. Only the simulator covers it.

These messages can mislead. The first two were seen at f7df38b6 and 058a7c4b, and were not tried again:

- If all disks of a team are replaced by empty ones, `status` says only that its members are down, and does not name `recover`.
- If a coordinator still runs 0.3.0, the nodes log that, but the problem in `status` speaks of its missing disk and of `force-coordinators`.
- If a quarantined copy blocks a loss, the plan names the remedy, but the command's last lines advise `--accept-loss`, which changes nothing.
