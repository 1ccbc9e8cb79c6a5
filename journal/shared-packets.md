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

Later runs, with the ticks of the proxies too, had a writing p99 of 20 to 44 ms. So the interval is now at most 3 ms on a fast network, and dependent reads tolerate no delay.

## Costs

Simulated, with hops of 0.3 to 0.5 ms, beside 48 other clients, and with an interval of 3 ms. Each cell is one client's rate with pacing as a percentage of that without, in one run.

| Threads | No think time | 2 ms | 8 ms | 32 ms |
|---|---|---|---|---|
| 1 | 100 | 100 | 100 | 100 |
| 4 | 100 | 99 | 98 | 100 |
| 8 | 100 | 94 | 94 | 98 |
| 16 | 100 | 108 | 90 | 99 |
| 64 | 101 | 110 | 104 | 96 |

A closed loop with think time looks like an open one, and loses up to 10%. Where it gains, it had waited for the limit of two requests in flight.
Rewrites of one key gave 386 commits/s without pacing and 384 with it, and those of 50 keys 16,558 and 16,559.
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
