# Goals

The state after the second of four landings. FoundationDB was not run, so no ratio to it is measured. All testers were models.

## Losses and wrong answers

| Goal | State |
|---|---|
| A resumed log loses no commit | Built. A process that restarted during the outage could count as a witness; that is [fixed](resumed-logs.md), but not independently checked. |
| Only an operator starts a history | [Built](incarnations.md). After an unmarked restore, one returning coordinator can stop the cluster, without a loss. |
| `recover` applies the plan that it showed | Built, with an [oracle](loss-oracle.md) in ordinary seeds. **One loss is open:** `recover` does not continue moved rows from their new team's stream, and lists those commits as lost. The oracle exempts that case. |
| Security bugs and hangs | Fixed, except that a superseded generation which reaches no other node misses revocations. Seed 940005835 is diagnosed and pinned by a known-issue test. The client's SIGSEGV has only a probable cause. |
| No code for running beside 0.2.0 | Done. The real client of 0.3.0 [ran through the upgrade](review-of-0.4.0.md), before the streams changed. |

The speed work began when the losses listed until then were fixed. New seeds found further ones while it ran, and it landed after their fixes. Three more were found or
recognized later: two are fixed (0a924543, 6d4491e3), and the third is the open one above. It comes before any further speed work.

## Speed

| Goal | State |
|---|---|
| Disk mix: 4 times FoundationDB | **Missed.** The [native engine](native-engine.md) serves 7,980-8,960 transactions/s per core, and RocksDB 5,970-7,120. It is not the default. With all changes and that engine, 213c523c served 9,411, 9,721 and 7,892, alternately with 6,902, 6,885 and 6,894 for cebbc8d4, on an idle 32-core machine. Hot keys did not change. |
| Cold get 15 µs; cold scan 25 µs | 13-14 µs; **36-38 µs**, on a loaded machine |
| At 200 times the memory: 1.2 and 2.5 reads, write amplification 10 | 1.01, 2.1 and 9-10 in the simulated scale model. No real node of 40 GB has run. |
| No operation 10% slower than with RocksDB | **Missed** for values of 100 kB and for the head of a short queue |
| Cache hits 60% | **Missed:** [33%](row-cache.md), from 22% |
| The native engine as the default | Needs: `recover` must keep the readable rows of a damaged native copy (4 of 200 `lost-disks` seeds fail with it, and ordinary seeds damage only RocksDB copies), the [conversion](engine-selection.md), 20,000 seeds, `power_loss` and `storage-costs`. |
| Moves that copy files, rebuilds from all sources, a hot tenant in 10 s | Not begun |
| Local fleet: 5 cores; p99 of 10 and 20 ms | **Missed:** [11.5-11.9 cores](paused-streams.md), from 15.5-16.0; 14-19 and 30-39 ms, from 33-51 and 61-96 |
| Light client: 80 µs | **Missed:** [244 µs](light-client.md), from 251, on a loaded machine |
| Idle watches cost nothing | [Met](idle-watches.md): 0.01 MB/s, from 24 |
| Commit path on the fleet; one slow proxy | The simulator [reproduces](commit-fan-out.md) the 52 ms with fitted stalls. Relays are designed, and not built. |
| Counts that follow the load, the slow neighbor, hot keys, `fleet-large` | Not begun |

## Features

| Goal | State |
|---|---|
| Availability zones | [Built](availability-zones.md). Commits resumed within 1.62 s in an [independent test](review-of-backups.md). The latency with 1 ms between them is only simulated. |
| Failure tails | Not begun |
| Orchestration | `/safe-to-stop`, a container file and a manifest. No image was built, and no pod ran. |
| Backup | Directory and S3, whole restores, [clones, exports and imports](tenant-copies.md). The latest moment is at most 1.2 s old. **Missed:** a restore writes 52-59 MB/s and does not grow with the node count. The effect on p99 is not measured, and the import has not run against a real FoundationDB. Near a failure, `restore --time` may omit 250 ms instead of 50, and refuses times beyond that. |
| Portable client | API 800, glibc 2.17, client packages |
| Expiry, feeds, queues, per-tenant diagnosis | Not begun |
| Build and layout | [Done](build-time.md), except that a change of a protocol header rebuilds about 500 objects. Open: the drain table, renames, separate scenario tests. |
| Manual | Open: the glossary, the figures, 25,000 words |
| The fleet and the final independent check | Not begun |

## Checks that are still owed

- 20,000 fresh seeds on one commit, and all seeded bugs. The streams changed after 1,000 fresh seeds and the history test.
- Seed 880899 failed on one build because RocksDB opened too slowly; see the [open leads](open-leads.md). Seed 67 with the native engine lost rows in `recover` on an early build, and is not diagnosed.
- The CI failed once on df99d310 for an unknown reason. A repetition found a race of `force-coordinators` with a starting node, which is fixed.
- Reviews of the witness confirmation, of the refusal in `restore --time`, and of the native engine's simulated pacing.
- `large_commit_burst` and `scan_after_scattered_deletes` on an idle machine, and four reproducers that were not run.
- Recovery time on real processes, and the client of 0.3.0, with paused streams.
- Three tests failed under one set of random draws and passed under the next, without a fix: `BusyReadVersionProxiesRedirectTheirExcessClients`, `JoinerThatFailsEachVerificationIsReplaced`, and
  `RecordedRecoveryKeepsTheLogsIfATeamFailsDuringTheRecruitment/0`, which kept waiting for the plan's sources after all nodes had returned.
- `FlippedBitInTheTailOfAFileNeverAborts/native` fails with `--gtest_random_seed` 4 and 5.
