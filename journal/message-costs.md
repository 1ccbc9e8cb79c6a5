# The cost of a message, a turn and a wake-up

## Problem

At 20,000/s of the disk mix, a commit costs the servers 165 µs, and the stateless node takes 0.85 cores at 20,000/s and at 30,000/s alike. The guess was that it spins, or that its turns are too small.
**Both were wrong.** It never called `sched_yield`, and `epoll_wait` had 1 to 2% of its samples. Its time follows its packets, and the clients' batches grow with the rate.

`perf record` of 357cd744 at 20,000/s on a loaded machine, in µs for each commit:

| Part | Stateless node | Storage's event loops | Logs |
|---|---|---|---|
| `send`, up to the loopback device | 4.3 | 4.5 | 1.2 |
| `send`, the receiver's TCP and its wake-up | 9.3 | 9.5 | 0.9 |
| `recv` | 4.7 | 3.9 | 0.9 |
| OpenSSL | 5.2 | 6.6 | 2.5 |
| `src/rpc/` | 2.5 | 2.8 | 0.9 |
| mimalloc | 1.2 | 4.4 | 1.1 |
| `epoll_wait`, with its context switches | 0.8 | 0.8 | 2.5 |
| All | 39.9 | 94.3 | 22.5 |

A request with its reply thus costs a server about 25 µs before any work for it. With warm CPU caches an echo over TLS takes 8 to 10 ([TLS](tls.md)), which is the limit with this kernel and OpenSSL.

Two things make the difference. The interrupt that wakes a sleeping client is 12 µs of each commit here, and 15 of 105 on an idle machine, where more clients sleep.
And this host has in effect no L3 cache for us: a pointer chase took 164 to 205 ns a step over 8 MB, and 355 to 395 ns over 200 MB (236 to 267 with huge pages).

## Changes

Idle machine, 30,000/s, three alternating runs of 8 s:

| Build | Commits for each server core | Read-only and writing p99 (ms) | Verdict |
|---|---|---|---|
| 52101f68 | 8,201; 8,342; 8,097 | 12/20; 12/18; 13/21 | |
| A cache of freed blocks behind `operator new` | 8,319; 8,020; 8,299 | 11/18; 11/18; 11/18 | Within the noise; kept for the measurement below |
| That, and proxies defer their clients' input by the interval of their rate | 8,300; 8,202; 8,107 | 13/23; 11/18; 12/22 | No gain: that interval is 0.3 ms |
| ThinLTO alone | 8,342; 7,916; 8,087 | 10/17; 14/24; 12/21 | Rejected. Its build time was not measured. |

**The block cache.** mimalloc reuses a freed block only after the other free blocks of its page, so most allocations miss the CPU cache. A temporary build drew a variant every 111 ms for 60 s,
at 4,000/s on a loaded machine. The event loops' CPU time, in percent of the first row, with a standard error of 1.0 to 1.4:

| Variant | Stateless node | Logs | Storage |
|---|---|---|---|
| mimalloc alone | 100 | 100 | 100 |
| The cache for sized `operator delete` (kept) | 95.9 | 96.4 | 98.1 |
| Also for arrays, unsized deletions and OpenSSL | 94.9 | 96.7 | 98.3 |

The first version crashed: `std::stable_sort` gets its buffer from the nothrow `operator new`, which did not round sizes, and frees it with the sized `operator delete`.
The row heap now prefetches its next free block, whose load was 1 µs of each commit. That was not timed alone.

**The tenant map** had 1,024 pages at any size, so a lookup missed the CPU cache up to four times. It was 3.4% of the servers' samples with data in memory. Its page count now follows its size.
In a loop with 4,000 tenants and partly evicted caches, a lookup took 114, 94 and 51 ns, against 124, 152 and 98 before. It was not timed alone in a cluster.

## Input that waits for another wake-up

Sockets between a client and a node have low priority in the poller. A second epoll set has all other descriptors, and while recent requests tolerate a delay, the loop sleeps on that set alone.
Every turn still reads all sockets. A proxy tolerates the tick of its batches, and a paced client half of its request interval.

**Where the gain is.** A server saves the interrupt only if its client is on the same machine. Across a network it saves nothing, and the client saves wake-ups, which was not counted.
A reply waits for up to 1.5 ms on a fast network. I first dismissed this as a shift of cost to the client, and built it after a profile showed that fewer packets leave more clients asleep.

35,000/s, with a request interval of 4.8 ms, three alternating runs of 8 s. **Only the starred runs had no CPU time withheld by the host;** the others saturated their four cores, and show nothing.

| Build | Commits for each server core | Read-only and writing p99 (ms) | Stateless; logs; storage (µs, first run) |
|---|---|---|---|
| 7a349587 | 10,008*; 10,156; 9,818 | 248/266*; 45/59; 266/295 | 24; 12; 65 |
| Proxies wait for their tick | 9,903; 9,398; 9,382 | 868/893; 209/238; 156/182 | 20-22; 11; 70-74 (all runs) |
| Also clients, for half of the interval (kept) | 11,785*; 9,851; 9,973 | 12/19*; 1,622/1,638; 62/86 | 20; 14; 51 |
| Also clients, for the whole interval | 10,640; 8,868; 9,888 | 549/573; 2,753/2,753; 93/113 | 20; 12; 62 |

The gain thus rests on one pair of runs, and that of the proxies alone is not shown. The measured client counted only its transactions to decide whether replies are frequent; it now counts its read version requests too.
The simulator does not delay this input. Its tests check what roles and clients ask for, and that a lone client and a closed loop ask for no delay.

## Not built

| Option | Reason |
|---|---|
| io_uring for sockets | It saves the entry into the kernel, which is under 1% of the samples. |
| Kernel TLS | This kernel has no such module. |
| An own TLS record layer | It could save up to half of OpenSSL's 14 µs, but needs a security review. |
| Huge pages on a node of 256 MiB | Such a node always releases its free pages, which splits them ([value cache](value-cache.md)). |
| Function ordering, `-O3` | Not measured, since ThinLTO gained nothing. |

## Not measured

The peak in memory [equals that of 0.3.0](disk-mix-at-20-ms.md#beside-the-releases) after these changes. One pair of runs of 0.3.0 and 0.4.0 on two loaded cores gave 64,760 and 108,677 commits for each core, which shows only the noise.
The block cache, the row heap's prefetch and the tenant map address about 8% of the samples of such a run, so they cannot close the gap of 13% alone.
