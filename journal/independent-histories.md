# Checking client histories of real processes

## Problem

The simulator runs neither the real runtime, nor the C API and its threads, nor real files. Its checkers were written
with the workloads that they check. `tests/histories/` was written from the documented promises alone, in another
language, on the official Go binding.

## Design

| Question | Choice | Reason |
|---|---|---|
| Unit of the record | One attempt, with its own unique values | A value read from an attempt that was reported as aborted is then a violation by itself. Counters use the binding's whole retry loop. |
| Reads of aborted attempts | Checked as read-only transactions | "Never a wrong answer" covers them. |
| Unknown outcomes | A write counts only if some read returned it | Values are unique, so an unread write constrains nothing, and Porcupine need not keep it open for the rest of the run. |
| Several clients | Three processes that share `CLOCK_MONOTONIC` | One library instance could hide a stale read version behind its own state. |
| Timeouts | 60% of the attempts have one | Without timeouts, all clients block at the start of an outage and nothing new is sent during it. Without the other 40%, no outcome lookup would finish. |
| Partitions | A TCP proxy for each node | Network namespaces need privileges that `make test` may lack. |
| Real-time edges | A chain of completion times | The edge count is linear in the history, not quadratic. |
| Versions | Checked in addition to the values | With one seeded bug, `stale-read-version` fired 846 times and the value checks 10 times. |

## What went wrong

- **The proxies stalled the cluster.** To tell the sources of loopback connections apart, the first version read
  `/proc/net/tcp` under the proxies' lock for each new connection. With 11,500 sockets on the machine a read took 1 s,
  and separated nodes reconnect constantly. Two runs of 300 s had no commit for 158 s and 211 s, and the fault driver
  itself waited as long for the lock. They found no violation, and are not counted below. The proxy now makes one
  `sock_diag` query outside the lock, and the longest gap since is 14 s.
- **Full partitions did not expose a deposed generation.** `read-version-ignores-fence` passed a short run. The likely
  reason is that a separated proxy gets no answer from the logs, so it has no refusal to ignore. The fault
  `hide-controller` leaves it the logs and removes only the controller. The next run, of 150 s, caught the bug.

## Seeded bugs

Each ran once with seed 1 and `-duration 30s`, unless stated.

| Seeded bug | Result |
|---|---|
| `rejected-mutations-are-logged` | 21,407 violations, mostly `aborted-read` |
| `client_joins_sent_read_version_batch` | 856, mostly `stale-read-version` |
| `storage_keeps_discarded_rows` | `duplicate-increment`, `duplicate-append` and others; `cirruskv verify` found 3 differing ranges |
| `client_trusts_absence_before_expiry` | 1 `aborted-read` and 1 `not-linearizable` |
| `range-read-misses-key-writes` | A `dependency-cycle`; no other check saw it |
| `read-version-ignores-fence` | Missed; with `hide-controller` and 150 s, 13 violations |
| `recover_to_minimum_within_group` | **Missed**, also in 150 s. It needs an old copy of a current log while all nodes restart. Of the three `old-disk` faults, one restarted all nodes. A scripted scenario covers it. |

## Runs of the unmodified system

All ran on one shared 32-core machine with a load average of about 50 to 85.

| Commit | Seeds | Nodes | Seconds each | Operations | Faults | Violations |
|---|---|---|---|---|---|---|
| 692fa1f | 21, 22, 23 | 7 | 360 | 586,160 | 202 | 0 |
| b599153 | 31, 32, 33 | 7, 6, 10 | 420 | 1,743,259 | 274 | 0 |
| 3e6337a | 41, 42, 43 | 7 | 150 | 404,813 | 101 | 0 |

No client got `commit_unknown_result`, no node exited by itself, and all replicas agreed. The short version passed on two
cores in 50 s.

In the first six runs, commits stopped for more than 5 s several times, and for at most 14 s. Each such gap had one of
three causes, all within the documented limits:

- Three nodes were out at once, which can be a whole log group or most of the coordinators.
- Two nodes were cut off just after all had restarted, one of them on an old or empty disk. In the logs of one case, a
  group had one restarted log left, and the recovery waited for a second.
- Two nodes were cut off while two others of six were drained, which had left four coordinators.

## Review of the proxy fix

The `sock_diag` version drops the same traffic as the first one, with one exception. A connection whose source was not
identified at its start passed through every later partition. The proxy now identifies such connections again at each
partition (f9a6c4b). All runs below include that.

## Runs after the last changes to the servers and the C API

The local runs shared four cores of a machine with a load average of about 60.

| Commit | Machines | Seeds | Nodes | Seconds each | Operations | Faults | Violations |
|---|---|---|---|---|---|---|---|
| 5e1b44e | One | 201 to 205 | 7, 6, 10, 7, 7 | 330 | 1,173,324 | 371 | 0 |
| fa6cc52 | One | 206 | 7 | 70 | 74,643 | 17 | 0 |
| fa6cc52 | Eight | | 7 | 250 | 229,062 | 17 | 0 |

fa6cc52 differs from 5e1b44e only in how a commit proxy detects a flood. No node exited by itself, and all replicas agreed.
In the local runs commits stopped for more than 5 s six times, for at most 15.7 s. Each time three nodes were paused or cut
off at once, and the recovery was waiting for their logs.

The run on separate machines used `histories record` with TLS. Each server was a virtual machine with one core, and the clients
had another with two. The configuration had two each of log groups, resolvers and both proxies, and one spare storage node.

| Fault | Count |
|---|---|
| Power loss of all servers; one during slow disks, one with an old disk, one with an empty disk | 4 |
| Power loss of one or two servers; one during a slow disk, one with an old disk, one with an empty disk | 5 |
| Pause of one or two servers, for 7 s | 2 |
| Partition: a minority, in both directions and in one; the clients alone; the clients with a minority | 4 |
| Slow disks: 20 operations a second on one server, 300 on all | 2 |

| Situation | Longest time without a commit |
|---|---|
| One or two servers lost, paused or cut off | 1.1 s |
| All servers without power for 2 s, and for 5 s | 3.7 s and 6.0 s |
| Clients cut off for 6 s, and with a minority for 7 s | 6.3 s and 8.0 s |

That power loss drops unsynced writes, but keeps `O_DIRECT` writes and tears no block. The logs write with `O_DIRECT` where
they can, so this run cannot show a missing sync of a log; only the simulator checks that. It was one run with one schedule.

## Reading the rules that delete data

Three long seed runs had each found a loss in the interplay of trimming, replacement and deletion. So that logic was read against
the promises, at 14e2e08 and again for the release of members through the metadata. None of these sequences was reproduced on real
processes.

| Counterexample | Fix |
|---|---|
| One joiner's completion let the controller trim past two suspect members, while the distributor deleted a drained copy because it counted those two. | Both decisions are deltas of one metadata history (9681a44). |
| The majority for a trim counted a member that had been dead for 59 s, and two members of one zone. | It counts the zones of healthy, ready members (9681a44). |
| In the first draft of that change, a member on an old disk counted until a log told it of the trim. | A new boot id restarts its retention (9681a44). |
| A move ended on the earlier confirmation of a member that had since been released. | The member must still have a recoverable copy (9681a44). |
| A node that left and rejoined a team reported the copy that it was about to delete. | Reports name the membership (9681a44). |
| A log of a retained generation counted as a replica on an old disk. | A restarted log does not count (9681a44). |
| A joiner that could not follow the logs was never suspect, and held the trim for ever. | Any open replica can be suspect (9681a44). |
| A rebuild without a restart could take a checkpoint from behind the trim, and count at once. | It counts once it has reached the durable version of the copy that it replaces (d345d4c). |

The history test had the same blind spot: it lost one disk at a time, and its longest fault was a quarter of the trim hold.
`-extended-faults` adds `two-empty-disks` and `long-pause`. They take minutes, so `make test` does not run them.

## Reviews of changed tests

Each change was checked by a model that had not written it.

| Change | Verdict |
|---|---|
| The replica comparison repeats a digest at the same version (0040224, 2e91f2f) | As strict. A difference still fails at once, the deadline is the same, and the first error after it still fails the seed. |
| It compares adjacent shards in one digest (7e613dd) | As strict: the same keys and members. |
| `move_without_memory` needs a team of storage-only nodes (5e1b44e) | **Less strict.** The assertions were the original ones, but the condition skipped 190 of 709 runs, among them the topology of a seed that had shown large commits starving. With that bug fixed, 376 runs on the skipped topologies passed, and the condition is removed (41ebcbc). |
| `SaturatedProxy.ShedsALargeCommitOnlyForWaitingBehindItsOwnTenant` gets its wait from slow batches (e973f57) | As strict. The old set-up became a test with a tighter limit. |
| Four tests of `TrimPlanTest` were removed with the controller's trim bookkeeping (9681a44) | As strict: `PlannerTest` has the majority, the timeout and the returning members, and the seeds have a new invariant. |
| `LowLogSpace` and `HealingTest.AnAddedMachineEndsAFullDisk` delete the ballast file first (e3ff635) | As strict: the sizes and assertions are unchanged, and the node has less to fall back on. |
| The audit of a long queue falls back to two equal passes over its pages (a67297a) | As strict. The checks are the same, and only `transaction_too_old` leads there. |
| Process tests run their load until 7 s after the last fault, not for a fixed time (288f717) | As strict: the workloads and the 5 s limits are unchanged. Two tests that inject no fault wait longer, for a first commit and for a diagnosis. |
| The adoption check dates a coordinator by its first read or vote (b8fb6ef) | As strict. A vote before any read still passes only for a sole coordinator, and now against fewer memberships. |
| `low_log_space` restores the shortage at each poll (79a86a7) | As strict: the same condition and limit. |
| The final read of `random-operations` is split by the stored rows after three retries (8808cc1) | As strict. It is one transaction over adjacent ranges that cover all keys, whatever the listing returns. |
| The fixture of disk format 1 was written again, for a new field in the register (830d242) | The test is unchanged, but it no longer shows that directories of earlier builds open. The format is unreleased. |

## Runs with the extended faults

All ran on one machine, on two cores that a seed search also used. Seeds 300 to 303 ran on earlier commits while the code still changed:
1,228,992 operations and no violation. The table is for 33d65ab.

| Seed | Nodes | Seconds | Faults | Operations | Longest time without a commit | Violations |
|---|---|---|---|---|---|---|
| 401 | 7 | 600 | 46, extended | 231,936 | 14.6 s | 0 |
| 402 | 6 | 600 | 53, extended | 258,227 | 5.4 s | 0 |
| 403 | 10 | 600 | 44, extended | 415,368 | 4.4 s | 0 |
| 404 | 7 | 600 | 91 | 363,225 | 10.0 s | 0 |
| 405 | 7 | 600 | 54, extended | 608,132 | 13.9 s | 0 |

No node exited by itself, and all replicas agreed. In seed 404 a partition cut off all three logs of a group. In seed 405 three nodes
were cut off just after all had restarted. Both exceed the conditions of the 5 s limit. The records of seeds 401 and 402 were deleted
before their gaps were examined. A second run of seed 401 (754,166 operations, no violation) had the same 14.6 s, while a partition cut off
a whole log group. The 5.4 s of seed 402 is unexplained.

One later change to `src/` made quota requests refuse delayed duplicates. After it, at db08a22, seed 501 ran for 300 s on 7 nodes with 25
faults, the extended ones included: 345,541 operations, at most 1.9 s without a commit, and no violation. The disk format fixture opened whole.

A separate run used `histories record` with TLS for 240 s. Six nodes shared a tmpfs, which another program filled to the last byte five
times, and one, two or all nodes were killed, also while it was full. Of 172,773 operations, 23,798 failed with `disk_full`, which
the checker reports as `unexpected-error`; it found nothing else. No node exited, and writes stopped for at most 15.2 s. Meanwhile one more
client cleared at least half of 30,000 keys 35 times, wrote inside the cleared ranges, and compared 280 range reads with an exact model. All matched.

None of these runs lost power or used several machines. The last run that did was at fa6cc52.

## Fully replicated with four coordinators

Seed 402 was repeated at bf0f7aa, on 6 nodes, to explain its gap. It failed instead, with an outage that needed an operator.

1. Two nodes were paused for 68 s. After 30 s the controller reduced the coordinators to the four live zones.
2. 0.15 s after the two returned, the status showed six live zones and `fully replicated`. The fifth coordinator had not been added yet.
3. The test wiped two nodes. Both were coordinators, and two of four are no majority.

The status checked that every coordinator was up, but not how many there were. With seven nodes five zones stay alive, so most runs could not reach this.
Since a8235c0 it also waits for the coordinators that the controller plans to add. The test is unchanged. A script repeated steps 1 and 2 on idle
clusters: the first `fully replicated` had four coordinators in 15 of 15 trials before the fix, and in 0 of 15 after it. A suspect node is not planned
as a coordinator, so it does not count as a fifth zone.

These are all the local runs of that day, on a loaded machine: two cores, and four at 50c33b7, whose `src/` is that of 2ff875f.

| Commit | Seed | Nodes | Seconds | Operations | Longest time without a commit | Result |
|---|---|---|---|---|---|---|
| bf0f7aa | 601, 602 | 7 | 30 | 94,728 | 3.1 s | Passed |
| bf0f7aa | 402, extended | 6 | 600 | 90,312 | | The outage above |
| c022134 | 603 | 6 | 150 | 101,194 | 14.2 s | Passed |
| After a8235c0 | 402, extended | 6 | 600 | 501,415 | 3.3 s | Passed |
| 3d855b9 | 604 | 7 | 30 | 29,333 | 2.9 s | Passed |
| 50c33b7 | 710, extended | 7 | 600 | 639,657 | 14.2 s | Passed |
| 50c33b7 | 711 to 713 | 7 | 30 | 160,993 | 3.4 s | Passed |

In seed 603 a partition cut off two coordinators for 14 s while a drain had left four, which is a documented limit. The gap of 5.4 s in seed 402 did not recur.

Seed 710 had two gaps over 5 s, both outside the conditions of that limit:

- For 7.1 s, a partition cut off all three logs of one group, while the other group was on the other side.
- In the gap of 14.2 s, all nodes restarted, one coordinator on an empty disk, and a partition cut off two more of the five before the recovery ended.
  Commits resumed 1.3 s after a majority of the coordinators answered again.

## Power loss on one machine

Each of seven nodes had its own loop-mounted ext4 image, and `histories record` ran beside them. A fault killed one, two or all nodes, shut their file
systems down with `EXT4_IOC_SHUTDOWN` without a flush of the journal, and mounted them again. Three in ten were repeated during the restart. That drops
the page cache and uncommitted metadata. It keeps completed direct writes and tears no block, so it cannot show a missing sync of a log frame.
As a control, an unsynced file was written to each disk before each fault. The driver is not in the repository.

| Commit | Seconds | Losses of one, two and all nodes | Control files lost | Operations | Longest time without a commit | Violations |
|---|---|---|---|---|---|---|
| c022134 | 120 | 1, 4, 9 | 68 of 72 | 113,759 | 2.5 s | 0 |
| 3d855b9 | 200 | 6, 6, 7 | 67 of 67 | 161,428 | 2.2 s | 0 |
| 50c33b7 | 200 | 6, 10, 7 | 72 of 75 | 206,387 | 2.7 s | 0 |

No node exited by itself or reported damage, and all replicas agreed.

## Cancelling resent reads

Since 2ff875f a cancelled read updates its attempt from a destructor, and a refused read waits for the other reads. The history test does not fill a
read queue, so a temporary scenario checked both, with the options of `SmallReadQueue`. Each of 500 rounds started 300 point reads, key selectors and size
estimates, and 30 watches. After 0 to 20 ms it cancelled half of the reads and the watches, or reset, destroyed or committed the transaction. In 88 rounds
the reads were partly complete at that time. Every returned key and value was right, and no read hung. Valgrind reported no error, with the block cache
disabled in the transaction code. The scenario is not in the repository.

## Separate machines, after the new commit and read paths

A model that had written none of the code did this check. Seven servers and the clients each had a virtual machine with two cores, and used TLS.
Each run started with one commit proxy and changed the layout under load.

The existing workloads write about as often as they read, and a miss evicts a cached value, so they are a poor test of the value cache. `-hot-reads`
follows each operation with a read of one of three registers, or of two lists at once. About 90% of the first reads were hits. In the first 10 s of
the first run the proxies counted 21,926 first reads and the storage nodes 18,470 reads of any kind, so the cache served at least the difference.

| Commit | Seconds | Later layouts | Faults | Operations | Longest commit gap: one or two servers, all servers | Violations |
|---|---|---|---|---|---|---|
| f68fefd | 200 | Three proxies; two each of proxies, log groups and resolvers | 4 power losses, 5 partitions, 3 pauses, 2 kills | 370,500 | 1.2 s, 7.2 s | 0 |
| 3e0ec46 | 200 | Three proxies | 6 power losses, 1 partition, 3 pauses, 2 kills | 285,159 | 1.2 s, 5.9 s | 0 |
| dc9c434 | 200 | As in the first run | 5 power losses, 2 partitions, 3 pauses, 3 kills | 326,280 | 1.2 s, 5.4 s | 0 |

In each run one power loss hit all servers, which were frozen together first; commits resumed within about 1 s of the restart. No node exited by itself,
and all replicas agreed. As before, this power loss keeps direct writes, so it cannot show a missing sync of a log.

The second run also had an old disk, an empty disk, and a drain of two nodes whose 17 shard moves two power losses interrupted. Its nodes had 512 MiB.
Another client, which is not in the repository, compared 24,302 reads and a final scan of a 600 MB tenant with an exact model, while it wrote and cleared
rows. All matched. Its 5,626 watches all fired, and none before its write. The slowest took 6.2 s, while two replicas of a team were cut off.

The third run repeated the old disk, the empty disk and the drain after the last fixes. All 21,748 reads and the final scan matched the model. All 5,608
watches fired, the slowest after 5.4 s, during the power loss of all servers.

Four scenarios on one machine had failed before, and passed at f68fefd: a salvage quarantines the logs with the last copy of a commit, all coordinators
move without a restart, a running client continues after a restore of all directories, and large replies keep a node within `--memory` (81 of 256 MiB).
In the last one only 6 of 30,000 simultaneous large reads succeeded, against 276 before, at a load average of about 100. The others were too old.

### Changed tests, 419d939 to a5ec025

The changes were read, not run. No seeded bug was dropped.

| Change | Verdict |
|---|---|
| `ReadRelocatesAfterEveryKnownReplicaLags`, `CommitHopCount`, the prober's limit for a watch | Stricter |
| The one-way partition to a resolver, `BatchPacer`, `LostResolverFailsTheProxyWithADefiniteError`, `EveryProxyRoutesByTheMapOfItsVersion` | As strict, for the new path |
| Two cases of `PlacementTest` set two commit proxies | **Less strict:** they no longer cover the default layout. |
| `AvailabilityProber` skips tenants with a read quota | **Less strict:** a team with only such shards gets no read probe. |
| `CommitsOnlyWhatEveryLogHasMadeDurable` | **Less strict:** it does not assert the last delta version before the commit. |
| Seeds limit `fetch_page_bytes` to a 32nd of the fetch rate | **Narrower.** The defaults are far inside that limit. |
| `long-pause` is unchanged | A dead member is now retained for an hour, so the fault passes the trim only if the member is replaced. |

## After the table reader, relayed moves and the measured failure timeout

A model that had written none of the code did this check. Two clients, which are not in the repository, ran beside the history test:

- The *row model* is the only client of its tenant, and compares every get, key selector and scan, in both directions and at old versions, with an exact
  model. It writes sets, clears, range clears and ten atomic operations. Keys have 0 to 10,000 bytes, long shared prefixes, and runs of `\x00` and `\xff`.
- The *hot client* rewrites 6 keys from 12 threads, and checks the reads of each attempt at its read version or commit version. It also checks watches.

As a control, the shell wrote into their tenants, and both reported wrong answers.

### One machine

The nodes had TLS and `--memory 256MiB`, the tenants about 260 MB, and the load average was 50 to 120. The faults were kills of one, two and all nodes,
pauses of 0.15 to 2 s, old and empty disks, flipped bits in tables, changed role counts, and drains and rebuilds that a kill interrupted.

| Commit | Data first written by | Faults | Gets and selectors | Scans | Hot reads | Watches | Wrong |
|---|---|---|---|---|---|---|---|
| c40fef8 | 0.1.0 | 21 | 322,159 | 115,399 | Not checked: an error in the hot client | | 0 |
| b1910d7 | | 18 | 242,212 | 87,036 | 157,880 | 2,864 | 0 |
| b1910d7 | | 17 | 251,139 | 89,807 | 163,128 | 3,044 | 0 |
| 5c801cc | 0.1.0 | 11 | 211,869 | 76,017 | 117,829 | 2,009 | 0 |

The history test with seed 9101 and `-hot-reads` had 48 faults, 580,855 operations and no violation at c40fef8. Its longest commit gap, 6.6 s, was not
examined. At that commit, quotas of 1 MB/s admitted 100 to 109% over 5 s. A storage quota of 2 MB admitted 2.05 to 2.25 MB at about 2 MB/s, for sets,
atomic operations and versionstamped keys, and survived a restart.

**Readers of hot keys starved**, also without faults and also in 0.1.0, because a retry reserved only the keys that it wrote. One run each:

| Transaction | Before 5759ff5 | At 060128f |
|---|---|---|
| Reads a range of hot keys and writes one | Up to 49 attempts and 24.7 s | 7 attempts and 0.5 s |
| Rewrites a private key that lies between the two keys of such a reader | Always 1 attempt; 4,745 commits in 12 s | Up to 11 attempts; 1,199 commits |
| Reads a key that constant blind writes change | Starves | Starves, which is now a documented limit |

Since 0a654c0 a retry does not reserve the keys between its reads. At ae0144c the private key again needed 1 attempt, and the range reader at most 7.

### Separate machines

Seven servers had two cores and `--memory 512MiB` each, and the clients an eighth machine. All used TLS, and the two clients above had tenant credentials.
`histories record -hot-reads` ran beside them and `tenant-mix` at 3,000/s. The data grew to about 850 MB, so the two large row models were still loading
during the first faults. Halfway, the layout changed from one to two of each role.

Each run had six power losses, two of them of all servers, five pauses of 0.4 to 6 s, an old disk, an empty disk and a drain of two nodes. Power losses
interrupted the repair of both disks, and the drain.

| Commit | Seconds | Partitions | Operations | Row model reads | Hot reads | Watches | Violations |
|---|---|---|---|---|---|---|---|
| ae0144c | 200 | 3, one of them one-way | 408,650 | 123,493 | 129,499 | 2,675 | 0 |
| 6a0d867 | 230 | 5, three of them one-way | 366,832 | 66,828 | 67,281 | 2,495 | 0 |

| Situation | Longest commit gap in each run |
|---|---|
| One or two servers lost, paused or cut off | 1.2 s, 1.1 s |
| All servers without power for 2 s | 3.0 s, 2.9 s |
| The clients cut off with one server, for 4 s | 5.1 s, of which healing took up to 0.8 s; 4.2 s |

No node exited by itself, the audit of `tenant-mix` passed, and all replicas agreed. In the second run, the pause of the sequencer's node and the power loss
of a log's node cost 1.1 and 0.8 s, above the goal of 0.5 s. This power loss keeps direct writes, so it cannot show a missing sync of a log. Full disks,
the latency of quiet tenants and the speed goals were not checked.

### Changed tests since 67671d2

The changes were read, not run. The one removed seeded bug, `engine_trusts_iterator_status`, was replaced along with its mechanism.

| Change | Verdict |
|---|---|
| `LinkCheckEndsOnceARecruitCountsAsFailed` sets the longest timeout; `CutOrSlowLinkCostsNoMoreThanAPause` has three proxies | They were narrower. 68b22d2 added cases for the default timeout and for two proxies. |
| `RecoveryVersion.*`, `full_commit_queue_refuses_every_tenant`, `engine_ignores_block_checksum`, `RowTable.MatchesModel`, `SmallReadQueue` | As strict, for the new mechanisms |
| `FullQueueRefusesOnlyTenantsAboveTheirShare` | **Less strict:** the bound was twice the limit, and is now the limit plus one commit for each tenant. |
| `test_full_disk.py` probes the tenant that filled the disk | Right for the new behaviour, but no process test asserts the refusal of all tenants any more. |
| `AddedMachinesEndARestriction`, which is new | **Weak:** it checks the quiet tenant's last commit, and allows earlier refusals. |
| Workloads retry `storage_quota_exceeded` | **Less strict:** seeds now set storage quotas, and no longer notice a brief refusal without one. |
| Seeds limit `checkpoint_chunk_bytes` to a 32nd of the transfer rate | **Narrower.** The defaults are inside that limit. |
| `BusyReadVersionProxiesRedirectTheirExcessClients` causes its imbalance by a partition | The final limit is the same. The imbalance is larger, and has 12 s instead of 8 s to end. |
