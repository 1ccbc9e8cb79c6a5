# Goals

The state after the third of four landings. All testers were models. [The manual](../docs/performance.md) has the current figures.

## Losses and wrong answers

Speed work resumed once `recover` continued moved rows and kept the rows of damaged native copies. The reviews found the other losses below while it ran.

| Goal | State |
|---|---|
| A resumed log loses no commit | [Built](resumed-logs.md). The witness confirmation was reviewed by reading only. |
| Only an operator starts a history | [Built](incarnations.md). After an unmarked restore, one returning coordinator can stop the cluster, without a loss. |
| `recover` applies the plan that it showed | Built, with an [oracle](loss-oracle.md) in ordinary seeds. It now [continues moved rows](moved-rows.md), and keeps the readable rows of a damaged native copy. A [review](review-of-data-services.md) found and fixed one more avoidable loss. **Two avoidable losses remain,** known from reading and [listed](../docs/known-issues.md): a quarantined copy reads no logs, and a removed team may not be found. **Two of 20,000 seeds also lose rows in `recover`,** and are not fixed. All of these come before further speed work. |
| The conversion deletes no copy | Two reviews found that it could delete a native copy that lay beside RocksDB files. Both cases are [fixed](engine-conversion.md). |
| Security bugs and hangs | Fixed, except that a superseded generation which reaches no other node misses revocations. Seed 940005835 is pinned by a known-issue test. The client's SIGSEGV has only a probable cause. |
| No code for running beside 0.2.0 | Done. The client of 0.3.0 ran through the upgrade, and later with paused streams. |

## Storage

| Goal | State |
|---|---|
| Disk mix: 4 times FoundationDB | **Missed:** [1.4 to 1.8 times](measurements/disk-mix.md), and 1.2 times 0.3.0. The read-only p99 at the peak is 291-492 ms, against FoundationDB's 95-103. Two of three runs were not limited by CPU time, for an unknown reason. |
| The native engine as the default | [Done](engine-selection.md). `moves`, `storage_model`, `storage-costs` and an [independent test](review-of-native-engine.md) pass. `power_loss` with all faults **failed** at the documented limit of the coordinators, and passed without old or empty disks. The full CI and an earlier bug's script then found two [memory bugs](native-engine.md#cleared-ranges-with-long-bounds), which are fixed. |
| Conversion | [In place](engine-conversion.md), tested up to 1.6 GB |
| Cold get 15 µs; cold scan 25 µs | 9-11 µs; **24-32 µs**, on a loaded machine |
| At 200 times the memory: 1.2 and 2.5 reads, write amplification 10 | 1.01, 2.1 and 9-10 in the simulated scale model. **No real node of 40 GB has run.** |
| Disk use of 1.5 times the live data | 1.12-1.44 after overwrites, and up to 1.77 during them |
| No operation 10% slower than with RocksDB | **Missed:** values of 100 kB are 19% slower, and the read p99 during a compaction was 168 µs against 110 (one run each) |
| Cache hits 60%; 0.45 engine reads | **Missed:** [42% and 0.67](value-cache.md) |
| A hot tenant in 10 s | [8.1 s, simulated](hot-tenants.md), from 49 s |
| Moves that copy files; rebuilds from all sources | **Not built.** A rebuild ran at 220 MB/s, and the writing p99 rose from 13 to 55 ms. [Designs](repair.md) exist. |

## Messages

| Goal | State |
|---|---|
| Local fleet: 5 cores; p99 of 10 and 20 ms | **Missed:** [7.7-7.8 cores](role-counts.md), from 15.6 in 0.3.0; 13-25 and 19-38 ms. The clients' cores rose from 7.3 to 8.2, for an unknown reason. |
| Counts that follow the load | Built. A sudden simulated 250,000/s on a cold cluster took two recoveries and 12 s to settle. One log group feeds 288 subscribers in the simulator, so no relay was built. |
| The slow neighbor; idle watches | Met: 103-111% of the rate, from 11-13%; [0.01 MB/s](idle-watches.md) |
| Light client: 80 µs | **Missed:** [244 µs](light-client.md) |
| One slow proxy; `fleet-large` | **Missed**, both simulated: the others' logging rises from 5.9 to 20.5 ms; the sequencer is 66% busy |
| Hot keys; 70,000 per core in memory; the real fleet | Not begun |

## Failure tails

| Goal | State |
|---|---|
| A team is down during a recovery | [Met](outcomes-from-the-logs.md); clients of 0.3.0 still wait |
| A log's disk stalls periodically | Replaced within 20 s, simulated; its script passes |
| No healthy proxy moves | Shown in the simulator. The script with 12,000 clients was not run. |
| Recoveries without a fault | 3 of 100 simulated runs, from 9. The fleet has not run. |
| 20,000 TLS clients in 15 s | **Missed in two of three runs:** 18.0, 15.2 and 14.9 s |
| 90% at three times the capacity | **Not established** |
| Gaps of 100 and 250 ms; no transaction over twice that | Gaps of 32-44 and 170-175 ms. **The slowest transaction after a pause took 508-819 ms.** |

## Features

| Goal | State |
|---|---|
| Availability zones; orchestration | [Built](availability-zones.md). The latency with 1 ms between them is only simulated. No image was built, and no pod ran. |
| Backup | Built, with [clones, exports and imports](tenant-copies.md); the import ran against FoundationDB 7.3.79. **Missed:** a restore writes [101-112 MB/s](backup.md#on-an-idle-machine) and does not grow with the nodes, and a backup raised the read-only p99 by 14-41%. `fdbrestore` was not measured. Near a failure, `restore --time` may omit 250 ms instead of 50. |
| [Expiry](expiry.md) | Built. A renewal runs at 92-96% of a plain write, and a key is gone within 0.3-0.4 s at p99, on a loaded machine. |
| [Change feeds](change-feeds.md) | Built. 1,000 subscribers: 13-17 ms in four or more native processes, 19-21 ms in Go. **Missed** for one process (33-51 ms) and for Python (55 ms). A restore keeps a feed, but not its changes. |
| [Queues](queues.md) | Built. **Missed:** 64 consumers take 24-26 times the items of one, against 32. With 512 idle consumers an item takes 1.0 attempts at 270 items/s, but **26 at 2-4 items/s**. |
| The main job is no slower for these | **Unresolved:** one flawed comparison had an equal peak in memory, and 10-15% less for each core |
| Tenant status, audit events, FoundationDB's missing API | Built, and [compared](mapped-reads.md) with 7.3.79 |
| Portable client | API 800, glibc 2.17, client packages |
| Build and layout | [Done](build-time.md), except that a change of a protocol header rebuilds about 500 objects. Open: the drain table, renames, separate scenario tests. |
| Manual | It has a glossary, and the runs of old versions are in the journal. Open: 39,000 words against 25,000, and a new user's trial. |
| The fleet and the final independent check | Not begun |

## Checks that are still owed

- 4,000 fresh seeds passed at c69fe133. **Five of 20,000 fail at 196a4ae4:** two lose rows in `recover`, and three miss a deadline; see the [open leads](open-leads.md#the-20000-seeds-of-196a4ae4). So the native engine is the default without having passed that gate. All seeded bugs have not run on one commit.
- Of the scripts of earlier bugs, 27 passed with the native engine, and one failed until its fix. The others last ran on RocksDB. Those that look for its files need a port.
- Reviews of the refusal in `restore --time`, of the native engine's simulated pacing, and of the renewed example test of expiry.
- Seed 880899 failed on one build because RocksDB opened too slowly. Seed 67 lost rows in `recover` on an early build; it passes, and was not diagnosed.
- Two tests depend on the random draws, and are [diagnosed](open-leads.md) but not fixed: `BusyReadVersionProxiesRedirectTheirExcessClients` and
  `RecordedRecoveryKeepsTheLogsIfATeamFailsDuringTheRecruitment/0`. `JoinerThatFailsEachVerificationIsReplaced` failed once, and is not diagnosed.
- `tests/unit/client` has no case for mapped reads, and seeds do not run them.
- No review names the deletion of `old_node_view_test.cpp` (df4446b0), `storage_fails_during_salvage.py` (3539ce87) or `isolated_node_accepts_revoked_credential.py` (18ec176b), or the cuts in
  `disaster_scenario.cpp`, `stale_state.toml` and `single_history.toml`. A second model compared `role_demand_test.cpp` with `proxy_demand_test.cpp`, and found no assertion weakened; the changed tests of placement counts have no such check.
- `docs/guarantees.md` has a limit for new clients without an `.incarnation` file. Whether 0.3.0 protected such a client has not been tested, so that promise may have become weaker.
- These gains were not timed alone and alternately on an idle machine: the four changes of the [value cache](value-cache.md), which were timed together; the engine's read changes; the hot tenant, which is only simulated; and the hedges under overload.
- Seeds do not run the sampling of `tenant status`, and none has reached the move of a log from a stalling disk or a shrinking value cache.
- The last full CI passed at 196a4ae4. The later commits change only Markdown files.
