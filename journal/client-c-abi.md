# The cost of the C ABI

## Problem

The native client runs on the caller's event loop. The C ABI must accept calls from any thread, so each future crosses to the
network thread and back. A wake-up costs more than the client's own work on a read.

## Design

Calls are closures copied into one shared buffer, with their keys and values, so a call allocates at most its future. Calls
that nobody waits for (create, set, most options, destroy) do not wake the network thread. That has a trap: a timeout counts
from the creation, which now runs late. The calling thread therefore passes its own clock reading.

## Read-only commits

Every binding commits every transaction, so a read cost two round trips between threads. The network thread now publishes,
after each operation, whether a commit would succeed and until when; the calling thread tracks whether it has written. With
64 threads that each block on one read and its commit, in alternating runs on 32 shared cores (load average 32):

| | Transactions/s | CPU per transaction |
|---|---|---|
| Before | 29,000, 29,800, 35,000 | 66, 67, 49 µs |
| After | 42,500, 45,100, 49,900 | 41, 38, 30 µs |
| FoundationDB 7.3.79 | 13,800, 13,700, 13,600 | 123, 110, 117 µs |

The same commit also removed one coroutine frame from each first read; that gain was not measured by itself.

## `tenant-mix` per client core

`cirruskv bench --keys 200000 --processes 1 --clients 500 [--library build/lib/libfdb_c.so]`, with the generator and its
checks included:

| Load average | Native | C ABI |
|---|---|---|
| 28 (one run, three combined nodes) | 197,000 | 84,000 |
| 43 (three runs, nine nodes) | 98,000, 107,000, 100,000 | 70,000, 69,000, 74,000 |
| 58 (three runs, 2,000 clients, 100,000 keys) | 82,000, 79,000, 79,000 | 60,000, 54,000, 56,000 |

The C ABI misses the goal of 90,000 in these runs. Its profile is flat: the largest entry is the allocator, at 8%, and the
kernel has 18%. About a third of the total is the benchmark's own thread. No run had an idle machine.

## Large inputs

| Workload | Client CPU per commit: native, C ABI | FoundationDB |
|---|---|---|
| 2,000 conflict ranges | 0.38, 0.49 ms | 10 ms |
| 20,000 conflict ranges | 4.6, 6.7 ms | 170 ms |
| 100,000-byte values | 67, 87 µs | 157 µs |
| Reverse scan of 10,000 keys | 2.6, 4.9 ms | 8.7 ms |
| 10 MB transaction | 37, 38 ms | 20 ms |

The last row is a loss. Page faults on new 10 MB buffers were 37% of its profile, and in that run a third of the commits were
sent twice. Reserving the mutation buffer once, instead of doubling it, changed nothing measurable (36 and 38 ms).

## Reusing the buffers of large transactions

`perf` put 29% of a 10 MB commit in page faults, in two buffers that were new each time: the mutations and the channel's
output. Client CPU per commit in `cirruskv bench --workload large-transactions --keys 1000 --processes 1 --duration 2`, three
alternating runs of about 20 commits each, on 32 shared cores at a load average of 60:

| | Native | C ABI |
|---|---|---|
| Before | 20.4, 25.0, 20.8 ms | 37.0, 37.0, 34.5 ms |
| The database keeps one mutation buffer | 13.3, 10.1, 12.7 ms | 24.4, 21.7, 18.9 ms |
| And a channel keeps a large output buffer for 1 s | 10.2, 9.3, 9.9 ms | 18.9, 13.9, 13.9 ms |

The last row was measured with a prototype of commit 2a52872 that covered the output buffer only.

The cost is 10 MB per database after its first large transaction. No copy was removed: a value is still copied into the
mutations and then into the frame, and once more through the C ABI's command queue. With one client and `--keys 200`, the second
change showed no gain. With four clients that key count is a trap: the workload then writes far fewer than 99 keys.

The repeated attempts were all `server_overloaded` (15 of 48 commits from four Python threads). The commit proxy now keeps
blind bulk commits queued, and every run above, the first row included, took 1.000 attempts per commit.

## A branchless varint decoder (rejected)

`Reader::read_varint` was 7 to 8% of `range-read`, so I inlined a branchless path for one and two bytes. Thousands of commits/s
per client core, with `--keys 100000 --tenants 500 --clients 500 --processes 1 --duration 2`, at a load average of 55 to 60:

| | Loop (kept) | Branchless |
|---|---|---|
| `range-read`, native | 47, 44, 52 | 42, 46, 59 |
| `range-read`, C ABI | 25, 28, 25 | 24, 32, 25 |
| `tenant-mix`, native | 74, 65, 75 | 78, 72, 71 |
| `tenant-mix`, C ABI | 46, 55, 63 | 68, 48, 51 |

The difference is within the noise, and all figures miss the goal of 90,000. In `tenant-mix` the allocator is the largest entry
(11 to 15%); a pool of coroutine frames was not tried. In `range-read` it is the workload's checksum of each value (15%).

## Closing the gap to the native client

On a 32-core machine that ran nothing else, `tenant-mix --keys 200000 --processes 1` cost these µs of client CPU per transaction
(one 2 s run each):

| Clients | Native | C ABI | C ABI, `--threads 4` |
|---|---|---|---|
| 64 | 10.1 | 19.7 | |
| 500 | 5.6 | 11.1 | 13.0 |
| 2,000 | 6.7 | 8.8 | |

With 500 clients, the network thread had 60% of the samples. The library had 41% in all, the generator 19%, the kernel 18% and the
allocator 13%. A transaction made 23 allocations of 5.5 KB in all, over a third of them coroutine frames. Apart from the allocator and
the wake-up of other processes, no function exceeded 4.2%.

The following runs took 1.2 to 1.5 s, alternately, with 500 clients. That machine's speed varied by 15% between runs.

| Change | µs per transaction | Kept |
|---|---|---|
| Before | 9.8, 12.8, 10.4 | |
| A cache of coroutine frames, inlined `Result` access and varint decoding, no atomic reference counts, pools of futures and transactions, prefetching in the command loop | 9.5, 11.2, 11.7 | Yes |
| And a timer of up to 250 µs in place of wake-ups, while many requests are in flight | 8.7, 10.0, 9.6 | Yes |
| The timer at up to 500 µs | 8.7, 8.8, 10.5 | No gain |
| The 250 µs timer, with ThinLTO | 9.4, 8.1, 9.8 | No gain |

The second row is within the noise there. I therefore ran old and new at the same time on the same two cores of a machine at
load 90, so that both met the same interference. Its changes were not measured one by one.

| Second row against the first | Before | After |
|---|---|---|
| Native | 15.7, 15.4, 12.6, 15.6 | 11.8, 13.9, 11.7, 14.3 |
| C ABI with mimalloc | 27.4, 32.5, 26.4, 31.5 | 28.6, 29.8, 25.4, 23.9 |
| C ABI with glibc's allocator | 28.3, 24.5, 28.5, 32.3 | 28.3, 26.3, 28.1, 21.6 |

The native client gains 7 to 25%. The C ABI's gain is small and uncertain, although the allocator fell from 13% to 5% of its
profile: most of those samples were the first miss on a block, which its user now takes. I had expected 20% from ending
cross-thread frees. The pools stay because they also remove the futures' reference count.

Three more guesses were wrong. Six alternating runs each, on the otherwise idle machine:

| Guess | One application thread | Four |
|---|---|---|
| None (the code that was kept) | 8.8, 10.2, 10.5, 9.1, 8.5, 9.9 | 15.7, 17.1, 14.4, 13.1, 13.6, 13.1 |
| Application threads fall asleep between completions, so publish futures together at the end of a turn | 9.5, 10.6, 10.8, 9.2, 10.6, 10.2 | 13.5, 16.7, 13.5, 14.5, 14.3, 12.8 |
| And sleep without polling the sockets, so that replies are batched too; it lost 15% of the throughput | 9.1, 10.0, 12.1, 9.5, 9.9, 8.9 | 12.0, 15.5, 14.7, 13.3, 14.3, 12.6 |
| And prefetch 8 lines of each frame in the next coroutine's call chain | 9.5, 11.3, 10.9, 9.9, 8.7, 9.4 | |

The prefetch did not help the native client either (5.7, 6.4, 8.5, 5.8, 6.1, 6.4 without; 6.1, 6.5, 7.2, 6.4, 5.9, 5.4 with).
What remains of the gap is spread over every function. By count, some 45 cache lines of commands, futures and values change cores
in each transaction, which would explain 3 µs; this machine has no performance counters to confirm it.

Beside FoundationDB, the C ABI went from 3.3-3.4 times its transactions per client core to 3.5-4.6 times, on different machines. The
goal of 5 is still missed. Not tried: profile-guided optimization, one timer for all reads of a turn (2.5% of the profile), and a
point read without its four nested coroutine frames.

## Several network threads

One network thread limits a process, however many threads call it. Options:

- FoundationDB's model assigns each database handle to a thread. The Python and Go bindings cache their handles, so programs would
  have to change.
- Starting threads under load would break the documented promise that one thread runs all callbacks.
- **One client for each network thread behind every handle**, enabled by `client_threads_per_version`. The threads share nothing.

`tenant-mix` through the library, with one process, TLS and 1,000 clients for each application thread. Two alternating runs of
2 s each, at a load average of 100:

| Application threads | Network threads | Transactions/s |
|---|---|---|
| 1 | 1 | 34,751; 34,795 |
| 4 | 1 | 43,044; 41,325 |
| 4 | 4 | 99,929; 107,353 |
