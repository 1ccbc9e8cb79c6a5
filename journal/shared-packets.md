# Shared packets

## Problem

In the disk mix, 48 client processes each run 400 to 800 independent transactions a second, and hardly any two shared a packet. At 30,000/s a commit took 4.9 TCP segments and 120 µs;
in a closed loop it took 2.8 and 74 µs. A send that wakes its receiver costs a server about 20 µs.

`benchmarks/count_segments.py` gave these shares. The machine was loaded and the clients had a backlog, so batches were larger than on idle hardware.

| Path, both directions | Data segments | Pure ACKs |
|---|---|---|
| Clients and storage | 40% | 7% |
| Clients and the stateless node | 37% | 8% |
| Between nodes | 7% | 1% |

Only 57 of 180,543 first reads missed, and a transaction took 1.17 reads. So neither misses nor hedges matter there.

## Who may wait

A delay costs an open loop only latency, but a closed loop its rate. The client must tell them apart. Only the last option was built.

| Option | Assessment |
|---|---|
| The proxy holds the requests | It saves no packet unless clients wait for their earlier requests, and then delays every client. |
| Wait if the arrival rate is high | A sequential loop on a fast network has a high rate too. |
| Compare the rates with and without waiting | At 800/s, a difference of 10% takes about 10 s to show. |
| Count the live transaction objects | Bindings with a garbage collector free them late. |
| Wait while the active transactions are well below their recent peak | The peak proves that the application can start more. Chosen. |

The proxy names the interval, as 100 µs for each active connection. That is a budget of 10,000 requests a second, so a few clients are never asked to wait for long, however busy they are.
The interval counts from the previous request, so a rare transaction leaves at once.

Commits do not wait. They could share a packet only where both proxies run in one process, and the writing p99 is the tighter limit.

## Results

`tenant-mix` in the disk mix at 30,000/s on idle hardware, three alternating runs of 8 s. The interval was 4.8 ms, and dependent reads tolerated an eighth of it.

| Build | Commits for each server core | p99, read-only/writing (ms) | Stateless; logs; storage (µs) | Segments |
|---|---|---|---|---|
| Before | 8,291; 8,081; 7,855 | 11/17; 13/22; 14/24 | 29-30; 14-15; 78-83 | 4.9 |
| Paced requests | 8,362; 8,405; 8,171 | 14/20; 16/24; 16/24 | 27-28; 17-18; 74-77 | 3.6 |
| Also deferred replies | 8,329; 8,559; 8,896 | 19/33; 12/18; 13/19 | 27-28; 17-18; 67-76 | 3.3 |

**The guess was a gain of 20%, and it is 6%.** The segments fell by a third, but a client that gets fewer of them sleeps more often, so more of the remaining sends pay for a wake-up.
That interrupt still took 24% of the stateless node and 12% of storage. The stateless node probably spent its saved time on more read version batches, which the logs paid for.

Later runs, with the ticks of the proxies too and some steal on the host, had a writing p99 of 25 to 44 ms. Commits bdff69e7 and 39786c37 therefore took the tolerance from dependent reads, and limited the interval to 3 ms.
Both were undone without a measurement of their own. Each dependent read then also ended the client's deferral of its wake-ups for 10 ms, and the best run below had the earlier settings.

These ran at 35,000/s, each change alone on one parent. Steal on the host spoiled all runs but one of each variant, and all three of the parent. **So the table ranks nothing reliably.**

| Variant | Commits for each server core in that run | p99 (ms) | The two spoiled runs | Verdict |
|---|---|---|---|---|
| The parent, 7a349587 | 10,008 | 248/266 | 10,156; 9,818 | |
| A paced client sleeps 1.2 ms between all its turns | 10,993 | 13/21 | 9,918; 10,753 | The last row is better, and does not delay the application's calls. |
| An interval of 8 ms | 11,052 | 16/24 | 9,326; 10,342 | 2.4 segments, but above the p99 |
| All reads of a batch go to one replica | 10,853 | 17/25 | 9,451; 9,537 | 2.4 segments, but each node would have to cache all keys. |
| Replies wait for the client's next wake-up, up to half of the interval; the proxies defer theirs too | 11,785 | 12/19 | 9,851; 9,973 | Kept |

## Costs

Simulated, with hops of 0.3 to 0.5 ms, beside 48 other clients, and with an interval of 5 ms. Each cell is one client's rate with pacing as a percentage of that without, in one run.

| Threads | No think time | 2 ms | 8 ms | 32 ms |
|---|---|---|---|---|
| 1 | 100 | 100 | 99 | 100 |
| 4 | 100 | 100 | 101 | 100 |
| 8 | 100 | 95 | 88 | 98 |
| 16 | 100 | 108 | 85 | 93 |
| 64 | 100 | 111 | 103 | 94 |

A closed loop with think time looks like an open one, and loses up to 15%; with an interval of 3 ms it lost up to 10%. Where it gains, it had probably waited for the limit of two requests in flight.
Rewrites of one key gave 383 commits/s without pacing and 382 with it, and those of 50 keys 16,555 and 16,577. The simulator does not defer a client's wake-ups, so these figures omit that cost.
A sequential loop in the same process as an open loop waits with it.

## The fleet's packets

The fleet's storage machines had 4.8 packets for each transaction. This is an account from counts elsewhere, not a measurement there.

| Packets | Cause | Remedy |
|---|---|---|
| 2.3 | 1.17 requests and replies | None: a client reads from one node about once in 2 s. |
| 1.2 | The client's ACK of each reply | None with TCP. Linux delays an ACK by at most 200 ms, and no request follows that soon. |
| Up to 0.4 | Stream batches, which dependent reads keep from pausing, and their ACKs | Fewer misses |
| The other 0.9 | Misses and hedges, at three packets each | The resolver's horizon |

The resolver vouched for a tenant's ranges only 100 ms back from its newest batch, and the fleet's commits took 96 ms at the median. The horizon now also includes twice the distance to the committed version, which the read version proxy supplies.
The allowance of each tenant's scans is unchanged. The gain was not measured alone.

Forwarding first reads through the read version proxy would remove the ACKs, but would more than double the packets of the stateless machines. It was not built.
