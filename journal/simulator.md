# Simulator design

All speeds here were measured on a shared 32-core machine at a load average of 20 to 55, so they are
pessimistic and noisy.

## Crashes inside a disk job

A disk job is a blocking function, and the simulator runs it whole. If a crash could only fall
between jobs, no write would ever be unsynced, and "acknowledge before sync" would be the only
durability bug in reach.

| Option | Verdict |
|---|---|
| A thread or fiber for each job, suspended at each operation | Exact, but RocksDB would need it too, and every job would pay for switches. Not built. |
| Timestamp each operation, and undo those after the crash | Another lane may have read their effects already. Not built. |
| At a crash, run each started job with a random budget of 0 to 12 modifications | Chosen. No cost without a crash, and production code sees only an `io_error`, which it handles anyway. |

The limit of the choice: jobs of different lanes never interleave within a job.

## What the fault budget admits

"Fewer than `replica_count` machines" is not enough. A restarted log or coordinator cannot vouch for
its disk, so two lost zones plus one restart legitimately stop the cluster. The budget therefore
counts restarts once any data is lost, and resets only when a snapshot of the nodes shows full
replication. Bit flips stay in the budget for the whole run, because a cluster with undetected damage
looks fully replicated. The first version assumed that the coordinator count stays as created; a
seed showed the controller shrinking it to 4, so full replication now includes the count.

## Aiming faults

A list of interesting phases would go stale. Instead any logged event triggers a fault with
probability p / (times seen in this run), within the logging turn or up to 3 ms later. Probe
coverage at the time was 80 of 93 after 474 seeds. The gain over timer-only faults was not measured.

## What the mutations taught

The first seeds passed almost at once, which proves little. Of 25 seeded bugs, 8 survived 200 seeds,
and each needed a sequence that independent faults rarely produce. Three compound faults followed:

| Fault | Mutation | Before | After |
|---|---|---|---|
| Hide the sequencer, a proxy and a client from the controller | `read-version-ignores-fence` | None of 200 | Seed 200 |
| The same | `log_confirms_when_fenced` | None of 200 | Seed 123 |
| Roll one log's disk back during a cluster outage | `recover_to_minimum_within_group` | Seed 189, doubtfully | Seed 4 |
| Hang disks, then cut their power | `coordinator_votes_before_sync` | None of 200 | Seed 202, doubtfully |

These are single samples, and only the third is a clear gain. "Doubtfully" marks a liveness
violation that a mutation may have exposed without causing it. Three mutations still survive 400
seeds, and rest on their scripted tests.

## Invariants on messages, and fault scripts

A first pass of the 40 mutations that had never run against seeds caught only 11 within 80 seeds each. The misses were of
two kinds.

**A rule whose removal loses data only after further faults.** A vote before its sync needs a power loss of a majority
within a millisecond, and then a second controller. Stronger faults had made such cases likelier, but not likely.

| Option | Verdict |
|---|---|
| Assertions in the roles | They trust the state that the mutation corrupts, and see one process. Not built. |
| Parse the logged events | The text is no interface. Not built. |
| Parse the bytes on the simulated network | It misses messages between roles of one process, so no check could rely on a message's absence. Not built. |
| An observer on each RPC channel, and a copy of the disk without its unsynced changes | Chosen. It costs production one null check for each frame. |

| Mutation | First failing seed before | With the invariants and aimed faults |
|---|---|---|
| `coordinator_votes_before_sync` | 202, doubtfully | 1 |
| `log_fence_skips_sync` | 127, doubtfully | 1 |
| `trim_to_the_fastest_member` | None of 400 | 1 |
| `log_trims_uncommitted_tail` | None of 400 | 2 |
| `trust_one_restarted_log` | None of 400 | 22 |

An invariant shows that a rule is broken, not that data would have been lost in that seed. `log_fence_skips_sync`, for one,
probably loses nothing: the log still reports only what is durable, and a fenced log tells the sequencer nothing more.

**A rule that only a long sequence exercises**, such as the replacement of every machine under an idle client. Those
became scripts. At first a script ran only if the seed's cluster happened to suit it; `two_old_logs` then applied to 6 of 40
seeds. Redrawing the cluster until it suits fixed that. Damaged disks, which stay in the fault budget, still ruled out many
scripts, so half of the seeds run theirs before the random faults.

Wrong first versions:

| Check or script | What was wrong |
|---|---|
| The tenant flood | With default queues and fast disks, no affordable load saturates the cluster, and the victim's 0.1 s proved nothing: removing the fair share was caught in 0 of 24 seeds. With small queues and slowed logs it is caught in 2 of 20. |
| A refused page | One refusal was a violation, but a page that waits for its version may fall out of the window. Only a run of refusals is the bug. |
| `delayed_cold_reads` | It demanded commits while the disks were slow, when backpressure may refuse them. |
| `move_without_memory` | It delayed links between team members by 100 ms even if they hosted the sequencer, the proxy and the logs. In 1 of about 4,000 seeds, 10 of its 80 writes of 72 KB then found no commit within 20 s, while the proxy shed commits that had queued for 0.1 to 5 s. The script then skipped such clusters for a time, which hid a bug of the product: large commits starved at a slow proxy (`bugs-commit.md`). It runs on them again. |
| `delayed_reads` on one node | The client's hedge to another replica discards the late and wrong answer. |
| `controller_clock_jump` of 1.5 s | It caught nothing in 60 seeds, probably because the jump outlasts the election lease. A jump of 0.4 s catches its mutation in 4 of 4. |

These seeds found one bug in the product: in 1 of 200 floods, a single large commit that waited for its window kept the
commit queue above its hard limit, which then refused even a tenant that had nothing queued.

Seed 1983 at 5e1b44e starved the victim of read versions. It had drawn a queue of 4 requests, of which one credential may
hold 2. Simulated clients have no credential, so the flooder and the victim shared those 2, and the flooder kept both in use.
With the default queue and nothing else changed, the victim took 55 ms.

## The last five mutations

Two needed a sequence of faults, and three only cost time. A limit on that time would depend on the seed's options, and one false
alarm in 50,000 seeds spoils a long run. Each check therefore counts the wasted step itself.

| Mutation | Check | Seeds of its script that catch it |
|---|---|---|
| `new_coordinator_adopts` | `isolated_new_coordinator` | 30 of 30 |
| `metadata_follower_waits_for_dead_logs` | `bootstrap_with_silent_logs` | 9 of 30 |
| `returning_node_causes_recovery` | `returning_node` | 25 of 30 |
| `blind-retry-loses-priority` | `blind_retry` | 30 of 30 |
| `spanning-retry-locks-only-what-it-rewrites` | An invariant | 4 of 63 random seeds |

The last two show that the rule is followed, not what it gains; their named tests measure that.

`isolated_new_coordinator` first cut the new node off from three coordinators at its start. It then never joined (0 of 30). Cutting it
off once it had found the controller was mostly too late, because its adoption takes one round trip (6 of 30). Its requests are now delayed until then.

Eight later mutations got the same treatment. Scripts rose from 45% to 60% of the seeds, so that each stays as frequent as before.

| Mutation | Check | Seeds of its script that catch it |
|---|---|---|
| `client-retries-overload-at-once` | `overloaded_retry`, which injects the error itself | 30 of 30 |
| `common_disk_stall_fails_the_sequencer`, `overloaded_log_disk_counts_as_defective` | `all_logs_stalled` | 23 of 30 each |
| `storage_stream_misses_budget_change` | `memory_pressure` | 24 of 30 |
| `write_precedes_a_deferred_clear` | `write_behind_wide_clear`; 289 random seeds had missed it | 12 of 30 |
| `growth_ignores_log_space_shortage` | An invariant, under `low_log_space` | 30 of 30 |
| `count_a_copy_behind_the_trim` | `released_members_resume`, once it stalls a second spare | 16 of 40, from 3 of 30 |
| `range_tombstone_stays_in_level0` | None. It delays a compaction, and no sound bound on that delay was found. | |

`all_logs_stalled` first failed 4 of 30 correct runs. One log had synced the open batch just before the stall, and the sequencer is
then meant to suspect the others. The check now applies that part only if all logs report the same version.

## Bugs in the simulator

| Symptom | Root cause | Fix |
|---|---|---|
| A recovery after two failures found no majority. | A job on a disk slowed 1,000 times outlived its fault by seconds, which made a third failure. | The end of the fault reschedules started jobs. `EndOfStallAlsoEndsTheLatencyOfSlowJobs` covers the mechanism. |
| The replica comparison never finished. | A 4 MB digest took longer than a 1 s read window. | The digest shrinks after `transaction_too_old`. |

Bytes delayed by a network fault can likewise arrive up to 3.75 s after it ends, while the next phase
waits only 2 s plus a health check. No failure has been traced to that.

## Durability at the acknowledgment

Checking the logs' own reports would trust the code under test. The prober instead puts 12 random
bytes in each commit, and the simulated disk searches for them in the bytes that each `sync` makes
durable. This knows nothing of the log format.

## Speed

| Seeds | Median speed, times real time |
|---|---|
| Prober only, no faults | 442 |
| Prober only, temporary faults | 329 |
| With the serial-model workload | 91 to 97 |
| With all workloads and faults | 74 to 78 |
| RocksDB, model workload, temporary faults | 53 |

The profile is flat: the largest entry is the allocator at 7%, and the event queue was about 7% in
all. A 4-ary heap replaced the intrusive tree for the fleet, where scheduling and unlinking were 16%
of the samples (process timers included); the heap is 3%, and the timers still 5%.

Two wrong guesses. A CPU limit does not end a deadlocked worker, and one RocksDB deadlock blocked a
run for ten minutes; workers now also have an alarm. And `get_space()` walked the tree, which made a
seed with thousands of 8 KB log segments quadratic (49% of its samples).

### A second attempt at 100 times real time

Each pair ran at once on one core, at load averages of 60 to 100, with equal seeds. Such figures compare, and no more.

| Change | Result | Kept |
|---|---|---|
| A LIFO slab allocator on huge pages. One load of mimalloc's free list was 7% of all samples. | 28.3 to 23.7 CPU seconds | Yes |
| ThinLTO, on top | 25.2 against 23.7 CPU seconds; an earlier run on separate cores had 12.9 against 15.0 | No: no clear gain |
| Profile-guided optimization | 30.9 to 27.9 CPU seconds, with the same trace hash | No: it needs two full builds |
| The program's text on huge pages | 18.4 to 18.9 CPU seconds | No |
| A B-tree in the model engine, a branch-free heap comparison, prefetches | Not measured alone | Yes |

There is little idle polling to cut. A seed makes about 120,000 socket writes, of which elections, heartbeats, trims and
usage reports are 7%; the rest is the commit and read path. The invariants and scripts then added work, and scripts
prefer larger clusters. The net effect is nil: side by side on seeds 1 to 200, three times, the medians were 75, 66 and 81 before
(fda2d46), and 70, 64 and 84 after (5e1b44e). The mean seed now costs 24% to 42% more CPU time.

The allocator's first version crashed RocksDB seeds, because RocksDB calls `malloc_usable_size` on blocks from `operator new`.

### Profile-guided and link-time optimization together

The profile is still flat: `memmove` and `memcmp` take 5% each, the event queue 5%, and no other function over 2.2%. So is that of `fleet`.
A build script (commit 2f81b12) therefore combined both optimizations. In pairs of 30 seeds that shared one core, at load averages
near 60, CPU time fell from 26.8, 28.0 and 32.5 s to 24.0, 25.7 and 29.5 s, with the same trace hash. A second such build, trained on 60 seeds, took 94 s against 85 s on 120
seeds, side by side on the busy machine. The gain is thus not reliable, the two builds take 48 CPU minutes, and the script was removed.

A third build added `-march=native`, and omitted frame pointers and position independence. In two simultaneous pairs it took 54 against 59 and 85 against 96 CPU
seconds, and was not kept. The host matters far more: with every core busy, one binary took 1.28 CPU seconds for a seed, and ten minutes later 0.34.

## Fleet

| Version | Wall time for one simulated second | Memory |
|---|---|---|
| Each of 2,000 clients draws from all 4,000 tenants | 40 to 45 s | 16 GB after 3 s |
| Each client serves a slice of the Zipf distribution | 20 to 30 s | 22 GB after 30 s |
| One copy of each file plus undo records, 200,000 keys instead of 400,000 | 19 to 30 s | 13 GB after 30 s |

The first version measured cold caches: every client kept looking up new tenants and opening up to
300 connections. Slices keep the total distribution, and match applications that serve some tenants
each. Whole runs took 836 s, 679 s and 963 s, the last without huge pages and at up to twice the
load. Side by side on the short unbatched run, huge pages were no gain (61 s against 53 s of CPU), so
the simulator does not enable them. Applying the shard map on 351 nodes alone takes about 50 s.

Deriving 40 TB of rows from the seed was not built. The shard map is what stresses the production
code, so the engine only adds synthetic bytes to its size estimates, and a repair copies real rows.

## Runs of 100,000 fresh seeds

| Commit | Seeds | Failures |
|---|---|---|
| 233d334 | 103,320 | 10. One lost data: the logs were trimmed while a single storage copy held the data (fixed by 405a846 and bf5d94e). |
| bf5d94e | Stopped before its end | 4 seen. One lost data; see seed 4195914 in `bugs-controller.md`. |
| 4bebc6d | 115,256 | 10, all of liveness and listed below. No safety check failed. |
| 5e1b44e | 26,514, then stopped | 4: a flood that bypassed the bulk window (`fair-shares.md`), and three of a wrong check (below). |
| fa6cc52 | Stopped after four minutes | 2, both of the flood check (below). |
| 87f455e | Stopped after five minutes | 1, of the replica comparison (below). |
| 0040224 | Stopped after four minutes | 1: a large commit starved (`bugs-commit.md`). |
| 2e91f2f | 113,484 | 6. Seed 60401412 lost data (`bugs-controller.md`, fixed in 409b6c6). The other five are below. |
| ad072bb | 15,000, then stopped | None. It was stopped for a lost wake-up that [extreme options](#extreme-options) had found. |
| 9049cfb | 75,000, then stopped | 1. In seed 81060944 a deposed distributor restored an old quota (`bugs-controller.md`, fixed in a46cfd1). |
| a46cfd1 | 65,000, then stopped | 2. In seed 82041275 a flipped bit failed an assertion of RocksDB (`bugs-storage.md`, fixed in 062f45a). In seed 82064561 an outage [exceeded 5 s](#an-outage-of-over-5-s). |
| 062f45a | 50,000, then stopped | 2, both of wrong checks: 83045541 (`bugs-log.md`, fixed in 79a86a7) and 83046103 (`workload-checks.md`, fixed in 8808cc1). The first guesses, deleted logs and a one-way partition, were both wrong. |
| 8874421 | 10,000, then stopped | 1. In seed 90003521 clients without `on_error` aborted each other forever (`bugs-client.md`, fixed in c022134). |
| 3d855b9 | 30,000, then stopped | 1. In seed 91020841 one transaction filled the read queue (`bugs-client.md`, fixed in 2ff875f). |
| 2ff875f | 100,000 | None. |

| Seeds at 2e91f2f | Cause | Write-up | Under forced options, before and after the fix |
|---|---|---|---|
| 60605032, 60800156, 60807383 | A large commit expired while it waited for its fair turn. | `bugs-commit.md` | 30 of 80 seeds, and 0 of 320 |
| 61000778 | An evacuation moved 1,300 tiny shards one by one. | `bugs-liveness-repair.md` | 1 of 40, and 0 of 40 |
| 60803960 | The read window passed the version of a waiting page. | `bugs-liveness-repair.md` | Not forced |

Forcing the options found two further failures: small commits that kept a large one out of the queue (`bugs-commit.md`), and a slow
replica comparison (below).

A seed replays only at its commit. The liveness failures of the first three runs had these causes:

| Seeds | Cause | Write-up |
|---|---|---|
| 5113840, 5131475, 5180921, 5227227, 4095198, 4185605 | A coordinator that missed a change of the set could never vote. Seed 4095198 had been wrongly put down to a restart. | `bugs-coordination.md` |
| 4094684 | An empty node could not join during a change of coordinators. The first guess, a stale cluster file, was wrong. | `bugs-coordination.md` |
| 5227044 | Each generation reset the failover of the metadata reader. | `bugs-liveness-outages.md` |
| 5162836 | A checkpoint sender waited forever for a dead receiver. | `bugs-liveness-outages.md` |
| 5174208, 5194343 | A livelock across two resolvers. | `bugs-client.md` |
| 5173232, 3061042 | A shard move was slower than the appends to its shard. | `bugs-liveness-repair.md` |
| 5206112 | The final read was longer than the read window. | `workload-checks.md` |

## A write that outlasts the outcome retention

Seeds 10401358, 10602029 and 10702459 at 5e1b44e failed in `delayed_cold_reads`. The script slows the disks of all replicas and
lets a write wait for 20 s, but those seeds retain outcomes for 10 s. The lookup of a lost reply was delayed past that, and
`commit_unknown_result_fatal` is then the specified answer. The check now accepts that error only after the whole retention.

## A flood check that measured the slowed disk

Seed 20500799 at fa6cc52 failed `tenant_flood` although the flood committed only 80 KB. The script meant to slow disk jobs to
about 5 ms, but derived the factor from the sync latency alone, and so multiplied a start latency of 3 ms by 25. With the flood
removed, the victim still took 0.74 s. The factor now follows the larger latency; the flood and the limit of 1 s are unchanged.

## A comparison that chased the newest version

Seed 30200950 at 87f455e did not finish comparing the replicas of 1,969 shards. A digest needs a version that the node knows to be
committed, and an idle cluster tells it with the next empty batch: every 200 ms in that seed, whose nodes waited only 117 ms.
`future_version` is the specified answer, but the check then paused and took a newer version, and advanced by about 15 shards a
second. It now asks again for the same version, until the same deadline. An independent review found that a first version, with
four repeats for each request, hid the errors that the deadline applies to.

With 500-byte shards forced, the comparison still took over 120 s, one shard at a time, and then failed on a shard that had
moved meanwhile. One digest now covers all adjacent shards of a team. The keys, the members and the deadline are unchanged.

## An adoption check that began too late

Seed 70121082 at d9ddb94 reported a vote without an adoption. The node had restarted as the sole coordinator, which adopts without a
read, and the set then grew to three. The check dated the adoption by the node's first read of a register, which it sent 22 s later for
another purpose. It now uses the first read or the first vote, whichever is earlier. A voter without a read had passed for any earlier set before.

## An outage of over 5 s

Seed 82064561 fails at a46cfd1 and at 062f45a. No safety check failed. After a permanent one-way partition, the probe
transaction had not committed within the limit of 5 s:

| Time since the fault | Step |
|---|---|
| 1.5 s | The commit proxy on the cut-off machine reports a silent resolver. |
| 2.4 s | The recovery ends. Its first attempt had chosen that machine again, which cost 0.8 s. |
| 4.0 s | The client's outcome lookup returns, after 1.5 s. |
| Over 5 s | The retry has not sent its commit. |

The lookup took `StorageReader::kMaxSilence`, after which a client locates a shard again. The likely cause is that the cut-off node was the
only live replica in the client's cached locations, and that the outcome bucket and the tenant each pay that wait. That guess was right;
`bugs-liveness-outages.md` has the fix (8808cc1).

## Extreme options

The failures of long runs were conjunctions of several extreme options, each at a rate of 1 in 50,000 or less. A temporary patch
therefore set each of about 35 to 50 options to the end of its range with a probability of 0.3 to 0.55.

| Seeds | Failures | Cause | Write-up |
|---|---|---|---|
| 1,394 | 19 | A short commit expiry collapsed the commit path. | `bugs-client.md` |
| 2,294, after that fix | 2 | Expired commits used up the batches. | `bugs-commit.md` |
| | 1 | The audit of a long queue outlasted the read window. | `workload-checks.md` |
| 2,498 more | 1 | A storage node did not catch up within 120 s. | `bugs-storage.md` |
| 2,347, with frequent faults too | 0 | | |
| 3,544, with frequent faults and a probability of 0.15 | 1 | A paused stream missed its wake-up. | `bugs-storage.md` |
| 8,348 at 9049cfb, with frequent faults | 1 | A storage node did not catch up within 120 s. | `bugs-storage.md` |

In both of those cases the team had RocksDB and wide clears, and one member stayed 12 to 16 s behind or fell further behind. It lost nothing.
The first guess was a team at its write capacity, where backpressure follows the median member and leaves a slow one no spare capacity.
The second case showed a likelier cause: the lagging member persisted 12 rows a batch, and its teammates 50. While the stream is
paused for memory, `Persister::is_batch_due` holds after each step of expiry, which is an eighth of a batch. With tiny memory the fixed
cost of each ingestion then keeps a member behind once it lags.

A trial let expiry continue while the window is full and the dirty rows are below a batch. That seed then passed, with 36 batches in its
first 10 s instead of 376. Commit 202adc1 made that change, with a test and a measurement on real nodes.

## Long runs with the availability prober

Without the prober, all 100,000 seeds from 92000000 passed at 2ff875f: 53 simulated days, 261 million commits and 2.55 million faults.
With it, about 30,000 seeds on the commits before 6a0d867 had three rare liveness failures: 17522162 (wide reads beside a silent replica),
410001686 (a watch that repeated two frozen replicas) and 430005646 (a split vote). After their fixes, the 20,000 new seeds from 440000001 passed at 6a0d867.
