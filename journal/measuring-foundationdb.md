# Measuring FoundationDB with the same client code

## Problem

The performance targets are ratios to FoundationDB 7.3, so it needs its best configuration, a client
adapter that does not slow it down, and the same checks.

## Method

`cirruskv bench --library` drives FoundationDB 7.3.79 through its C API at version 730. Futures
complete by callback into the worker's event loop, where completions that arrive together cost one
wake-up. Read-only transactions are not committed, and ranges use the streaming mode that fetches
everything. Four client processes were used (six for point reads), in a closed loop. Replication was
triple, on loopback. Server CPU is the process CPU clock of every `fdbserver`. A layout below is the
count of storage, log and stateless processes.

**The 32-core machine was heavily shared during every run**; each row has its load average. Each
figure is one run. The latencies mostly reflect the run queue, and CPU time per transaction is
probably inflated too: figures taken earlier with other client code were 11,300-13,600 transactions/s
per server core for a similar mix, and 72,600 for point reads. Use these rows to choose a
configuration, and measure again on an idle machine before stating any ratio.

## Choosing the configuration

`tenant-mix`, 1,500 clients, 8 s warm-up and 20 s, with 1 million keys unless noted.

| Engine | Layout | Keys | Commits/s | Per server core | µs: storage, log, stateless | Load |
|---|---|---|---|---|---|---|
| memory | 3/3/1 | prefixes | 29,473 | 9,152 | 72, 23, 14 | 45 |
| Redwood | 3/3/1 | prefixes | 39,759 | 8,237 | 72, 32, 18 | 34 |
| Redwood | 3/3/3 | tenants | 23,241 | 6,724 | 103, 23, 23 | 50 |
| SQLite (`ssd-2`) | 3/3/1 | prefixes | 25,682 | 5,195 | 114, 53, 26 | 27 |
| Redwood, second run on the data, 400 clients | 3/3/1 | prefixes | 27,181 | 5,434 | 107, 50, 27 | 30 |
| Redwood, third run on the data, 4,000 clients | 3/3/1 | prefixes | 24,890 | 5,664 | 110, 43, 23 | 27 |
| Redwood, 2 million keys, 512 clients | 3/3/3 | prefixes | 16,074 | 5,439 | 115, 37, 32 | not recorded |

The choice is the smallest layout with prefixes, on Redwood; the memory engine is a little cheaper
but cannot hold data larger than memory. The row with tenants also differs in its layout and load, so
it does not isolate the cost of the tenant API. Layouts with more storage processes were not
measured, and this build has no RocksDB engine.

Redwood's later runs on the same files were a third slower than the first, whatever the number of
clients, and its directory grew to 11 GB for 0.35 GB of data. A likely cause is that it defers the
cleanup of rewritten pages, in which case short runs on new files flatter it.

## Figures

Layout 3/3/1 with prefixes.

| Workload | Engine, keys, seconds | Commits/s | Per server core | Per client core | Load |
|---|---|---|---|---|---|
| `tenant-mix` | Redwood, 2M, 60 | 29,409 | 7,272 | 13,567 | 46 |
| `tenant-mix` | memory, 2M, 60 | 32,595 | 8,561 | 15,482 | 46 |
| `point-read` | Redwood, 1M, 10 | 91,901 | 29,283 | 26,168 | 35 |
| `point-read` | memory, 1M, 10 | 112,348 | 32,140 | 25,901 | 31 |
| `range-read` | Redwood, 2M, 10 | 55,278 | 11,964 | 13,973 | 18 |
| `range-read` | memory, 1M, 10 | 44,364 | 15,539 | 13,500 | 33 |
| `blind-write` | memory, 1M, 25 | 26,469 | 6,547 | 23,696 | 37 |
| `read-modify-write` | memory, 1M, 25 | 10,103 | 2,747 | 8,479 | 44 |

`latency` on Redwood had medians of 0.90 ms for a read version, 0.42 ms for a read and 2.66 ms for a
commit, at load 19. At load 50 to 67, no open-loop rate down to 714/s met p99 <= 20 ms, so there is
no headline figure from these runs.

## The untuned cases

Five seconds each with the default clients, FoundationDB on Redwood. CirrusKV is commit 4b15128 with
the same layout. The two were not run alternately.

| Workload | FoundationDB commits/s (per server core) | Load | CirrusKV commits/s (per server core) | Load |
|---|---|---|---|---|
| `reverse-scan` | 133 (83) | 35 | 282 (253) | 44 |
| `conflict-ranges` | 199 (127) | 37 | 246 (255) | 46 |
| `sequential-keys` | 30,511 (14,069) | 37 | 48,950 (68,852) | 47 |
| `wide-clear` | 585 (282) | 38 | 1,523 (704) | 50 |
| `large-values` | 3,201 (1,000) | 42 | 3,592 (1,749) | 51 |
| `large-transactions` | 3.4 (1.6) | 51 | 7.4 (2.0) | 52 |

## What the generator costs

In a profile of one native `tenant-mix` client process at 12.2 µs per transaction, the generator, the
checks and the statistics had 31% of the samples, or 3.8 µs, on the loaded machine. The goal was 2 µs.
The largest entries are the two functions that first touch a key's bounds (10% together), which
suggests cache and TLB misses in that 14 MB table. Reported client CPU includes all of this.

In the simulator, `random-operations` with its checker is about 3% of the samples.
