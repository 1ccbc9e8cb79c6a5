# Where the time of the disk mix goes

The disk mix served 1.4 to 1.8 times FoundationDB's transactions for each core, against a goal of 4. Its read-only p99 at the peak was 291-492 ms, against about 100.
All runs here use its set-up: one team, 5 million keys, `--memory 256MiB`, 4 server cores and a closed loop of 1,536 transactions.

## The tail was the fair queue

The mean latency of that loop is about 40 ms. On one node, half of the disk loads took under 35 ms, a tenth over 250 ms, and 3% over 1 s.

Disk reads were granted to tenants in rotation, at most 16 at a time. The most popular tenant has 11% of the reads, so it kept up only while a rotation had under 145.
The other tenants therefore never queued longer than that, and the rest of the backlog belonged to a few popular ones. Clients then hedged those reads to replicas that do not cache their keys.

A model of the queue, with 450 waiters of 4,000 tenants, gave these waits as multiples of the mean (simulated):

| Grants to the oldest waiter | Reads in a tenant's turn | p50 | p99 | What floods gain |
|---|---|---|---|---|
| None | 16 | 0.3 | 7.6 | |
| **A quarter** | 16 | 1.25 | 1.4 | A quarter of the disk |
| A quarter | 1 | 0.3 | 2.4 | A quarter |
| Half | 1 | 1.06 | 1.1 | Half |

A temporary build switched between the variants on one cluster, in three rounds of 8 s for each. The machine was idle, but its host withheld CPU time, most in the first round.

| Variant | Read-only p99 (ms) | Transactions/s | For each server core | Reads; engine reads for each transaction |
|---|---|---|---|---|
| Rotation | 356; 377; 356 | 32,010; 37,068; 37,145 | 8,614; 9,435; 9,626 | 1.26-1.30; 0.84-0.92 |
| **A quarter to the oldest** | 130; 137; 120 | 38,035; 39,750; 41,021 | 9,675; 10,115; 10,388 | 1.24; 0.79-0.85 |
| Arrival order alone | 158; 112; 91 | 26,071; 41,776; 44,919 | 7,037; 10,590; 11,390 | 1.23-1.29; 0.81-0.87 |

Arrival order has the shortest tail, but one tenant's flood would delay every other. Compactions and syncs were not the cause.

## What limits a run

In the runs above, each storage event loop ran for 78 to 88% of the time and waited for a core for 14 to 19%, so it almost never slept. A read took the device 1.3 to 2.0 ms.

On a machine whose disk and cores other programs used too, a run took 2.9 cores. The device was never idle, and a read took 2.7 ms. Each node has at most 64 loads in flight, so a slow device leaves cores idle.

That is not shown for the two runs beside FoundationDB that used 2.7 cores. Each directly followed a run of FoundationDB on the same cores and disk, and its 900 written bytes
for each transaction are too few for a B-tree. **My guess is that it made its deferred writes during our runs.** A comparison should wait until the other system is idle.

## The profile beside the limit

`perf record` of the three storage processes at the peak, kernel included, in µs for each transaction. The load average was 83 and 105, so compare within a column.
The limits are estimates for the same 1.2 reads, 0.75 engine reads, 0.9 device reads and about one mutation (three replicas) of each transaction.

| Part | f7df38b6 | 3b649277 | Limit | Basis of the limit |
|---|---|---|---|---|
| Searching the engine's runs, checksums | 17.2 | 15.5 | 4 | A get and a scan with warm CPU caches take 3.5 and 12 µs |
| Device reads in the kernel, interrupts | 8.9 | 8.9 | 5.5 | `fio` with 64 reads of 4 to 8 KiB at a time: 5.7-6.3 µs each |
| A load's coroutines, timers and buffers | 7.2 | 6.0 | 1 | Six cache misses |
| Reads on disk threads | 0.9 | 0.7 | 0 | |
| TCP and polling in the kernel | 13.1 | 11.1 | 4 | About one message of 6-7.5 µs for two reads |
| TLS | 4.8 | 4.4 | 1 | 2 µs for that message |
| RPC, metering and the rest | 7.4 | 6.6 | 2 | A guess |
| Cache lookups, insertions and eviction | 8.0 | 9.1 | 3 | 20 cache misses |
| Applying mutations | 4.0 | 4.1 | 1.5 | 10 cache misses |
| Batches, compactions and deletions | 4.2 | 11.6 | 4 | 3.6 µs for each row in `engine_benchmark` |
| **Storage** | **76** | **78** | **26** | |
| Logs; stateless node | 10; 18 | 9; 17 | | |

The second profile had more compaction than the average run: 3.6 kB were written for each transaction, against 2.2 in the first. No function has over 3% of the first, apart from the
kernel's wake-up of the clients (7%). Nearly all samples in the engine's search lie on single loads, so the time is cache misses. **Storage is at three times its limit.**

The logs write 535 bytes for each transaction, and storage 1,700 to 3,300. That is a write amplification of about 6: a batch, one merge of a tier, and the base at a quarter of changes.
Merging later would pass the space bound of 1.5.

## Overlapping cache misses

Differences of a few percent vanish in the noise between runs. So a temporary build drew a variant every 20 ms, and summed the event loop's CPU time and reads for each.
Each cell has the three members of the team, in µs for each read, on a loaded machine.

| Variant | 40 s | 100 s | Verdict |
|---|---|---|---|
| Before | 51.1; 50.9; 48.9 | 63.6; 62.6; 62.9 | |
| Prefetch each step of the search for all runs | 46.8; 48.0; 45.4 | 60.0; 60.0; 59.4 | Kept: 4 to 8% |
| That, and `KeyHeads` with 24 bytes where 8 are equal | 46.2; 48.1; 45.2 | 58.2; 58.4; 58.6 | Kept: 0 to 3% more |
| The prefetch, and that of a `LeafDirectory` block | | 59.1; 60.4; 60.3 | No gain |
| The prefetch, and that of the leaves for a group of keys without rows | | 59.9; 59.8; 59.2 | No gain |
| The prefetch, and that of the value cache's entries | | 59.3; 59.8; 59.2 | Under 1% |
| The prefetch, and that of hash slots in eviction | | 59.7; 58.7; 59.8 | Under 1% |

[An earlier try](native-engine.md#cheaper-searches) of the same prefetch saved 1%. Its code is gone, so the reason for the difference is unknown.

## Rejected

| Try | Result |
|---|---|
| A load without budget waits for the next turn, not for a disk thread | No effect: 0.003 loads for each transaction use a thread either way. |
| While loads queue, send replies only every 2 or 5 ms | At 5 ms: 10,240; 12,210; 13,453 for each core, beside 9,806; 11,209; 10,075, and 11% fewer packets. In the third round the unchanged logs were 24% cheaper too, so the gain is 4 to 9%. It helps only overloaded nodes with few clients, and one tenant's backlog would delay all replies. |

## Three times the capacity

On a loaded machine, 3b649277 alternated a closed loop with 100,000/s from 30,000 concurrent transactions, for 8 s each. The closed loop served 35,520, 25,147 and 27,530/s, and the overload 33,834, 38,142 and 22,914/s.
That is 95, 152 and 83%, and 101 to 120% for each core. **The noise leaves the goal of 90% unproven.**

## One large node

`benchmarks/large_node.py --memory 256MiB`, with values of 1,000 bytes, one run each. The load inserts chunks of 200 kB in random order, so it rewrites the base like overwrites do.

| Values | Machine | Result |
|---|---|---|
| 12 GB | Loaded, without a memory cgroup | The load took 168 s, and left 15.1 GB in 1,491 tables. A restart took 2.0 s. The peak resident size was 224 MiB. |
| | | Gets: 29,700/s, each with 39 µs and 0.95 device reads of 12 kB. Scans of 16 rows: 10,800/s, with 104 µs and 2.1 reads of 18 kB. Other programs' reads count too. |
| 40 GB | Idle | **My timeout of 600 s ended the load** at 42 GB in 4,237 tables. A restart took 1.6 s. The files grew by 130 MB/s at first, and by 50 to 70 in the second half. |
| 54 GB | Idle | The same timeout, at 620 s |

The reads after the second load stopped at their check, because keys were missing. An unfinished load explains that, but no audit compared the missing keys with the unsent chunks.
**So reads at 40 GB are still unmeasured.** Allow 20 minutes for that load.

## What stands in the way

| Goal | State | Obstacle, and the measurement |
|---|---|---|
| 4 times FoundationDB, about 32,000 for each core | Missed | That is 31 µs. The logs and the stateless node take 18 to 30, and storage's own limit is 26. |
| 2.5 times from storage alone | Missed | Storage would have to be at its limit in every row above. |
| Read-only p99 below FoundationDB's | Not compared again; 120-137 ms, against its 95-103 on another machine | A closed loop's mean is 40 ms, and arrival order alone gave 91-158 ms. |
| 30,000/s with both p99 at most 20 ms | Missed: 14 and 23, 126 and 152, 307 and 332 ms | Smaller batches make it take 3.7 to 3.8 of the 4 cores. |
| Cache hits of 60% | Missed: 31 to 38% | [An unlimited cache](value-cache.md#the-goal-is-out-of-reach-at-this-size) would barely reach it. |
| At 200 times the memory: 1.2 and 2.5 reads | Met at 45 times; simulated beyond that | The loads above |
| Values of 100 kB | Unchanged | Half of `write_large_values` is the page cache: writes 26%, writeback 15%, deletion 9%. Direct writes are not built. |
