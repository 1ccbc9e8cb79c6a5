# Measuring on the slice, and a budget for moves

## Method

`journal/measurements/slice.md` has the layout. The steps of `slice.py` ran one by one on the machines; its `run` command has only run on loopback. Disks of
24 GB had to hold three systems, hence 50 million keys. The systems were restarted for each run, with a warm-up of about 20 s.

Two errors of the method:

- The first runs (marked *) used `--time-operations`, which awaits the read version before the first read. That hides first reads.
- The kernel's TCP counters include the tunnel's own connections. The interface carries about 0.3 packets for each counted segment.

## Every run, in order

Latencies are p50/p99 in ms at 25,000/s.

| Build | Read-only | Writing | Cores | Segments | Peak/s | Per core | Note |
|---|---|---|---|---|---|---|---|
| 690f78b* | 31/67 | 51/287 | 9.4 | 22.0 | 86,247 | 5,244 | One read version proxy at 101,000 segments/s |
| FoundationDB* | 45/121 | 160/307 | 13.7 | 26.2 | 32,605 | 2,256 | Directly after its load |
| 6c517c1*, version assigned last | 30/62 | 59/98 | 10.1 | 21.6 | 84,401 | 5,266 | A copy of the first run's format 1 data, after a kill |
| 7c49de3*, proxies follow the load | 23/57 | 51/95 | 15.3 | 31.5 | Timed out | | 48 shards moving; one client ended with SIGSEGV |
| 7c4d173*, logs answer the proxy | 30/164 | 43/174 | 24.8 | 69.6 | | | 45 shards moving; a disk filled and clients gave up at 16,400/s |
| FoundationDB | 38/89 | 80/158 | 14.1 | 27.0 | 54,596 | 2,954 | |
| With the move budget | 9/32 | 23/50 | 10.1 | 30.4 | 128,347 | 6,368 | |
| FoundationDB | 39/96 | 101/186 | 13.1 | 25.7 | 45,409 | 2,680 | |
| 690f78b | 36/124 | 54/201 | 16.6 | 26.7 | 56,488 | 3,496 | 12 shards moving |
| With the move budget | 12/38 | 30/64 | 10.6 | 29.1 | 130,819 | 6,401 | |
| 690f78b | 50/3,375 | 82/5,571 | 13.2 | 25.6 | 79,388 | 4,407 | 8 shards moving |
| With the move budget | 12/41 | 26/67 | 10.5 | 29.6 | 127,777 | 6,227 | |

The build with the budget is a5ec025 without b58c9d8. The first row is the fair reference for 690f78b, because its later runs were
disturbed by moves. Against it, latency fell to between a fifth and three fifths, and the peak rose by half, but **the CPU at 25,000/s rose by a tenth**.

Each change alone, from the timed operations: three read version proxies cut the read version's p50 from 24.6 to 16.1 ms. Assigning the version last
gained nothing while one commit proxy saturated its machine (commit p50 17.9, then 27.9 ms). Two proxies that the logs answer gave 10.5 ms.
Loading the keys took 376 s at 690f78b, 519 s at 4526356 and 597 s on FoundationDB, one run each.

At 6c517c1 a storage node spent 39% of its CPU in system calls, 14% in context switches, 20% in RocksDB's `Get` and 11% in scans (these
overlap). Direct reads cut storage CPU by 40% on one machine (`cold-reads.md`), but here only from 8.6 to about 8 cores. A node gets
about 1,000 requests a second, so nearly each one is a wake-up; the guess is that those dominate.

## The cost on one machine

`bench --duration 12 --warmup 3 --processes 4 --clients 2000` on a local cluster, alternately, on an idle 32-core machine:

| Commit | Transactions/s | For each server core |
|---|---|---|
| 690f78b | 401,231; 436,014; 422,513 | 64,117; 85,924; 77,701 |
| dc9c434 | 369,617; 339,742; 350,478 | 81,284; 75,304; 72,470 |

The closed loop is **17% slower**. The process that holds the sole commit proxy, the sequencer and the resolver used 0.86 cores, and is the likely limit.

## The move budget

Two runs moved dozens of shards within 20 s of the start of the load. The log showed 32 moves toward one team at once, and 5 s later moves
between other teams, some reversed 7 s after that. The benchmark's clients begin by reading from every tenant in the same order, which is a burst
that travels over the teams. The balancer saw at most 10 s of traffic, and committed gigabytes to it. Faster moves made that worse: 1.8 GB/s of
disk writes and 22 storage cores.

| Option | Result |
|---|---|
| Prefer the shards with most traffic for each byte, and stop at the size tolerance | Built first; the fifth row above. Not enough. |
| Require the imbalance to last for a fixed time | Not built: it delays the cheap move of a small hot shard as much as that of a large one. |
| Let a team earn 1 KiB of moves for each excess operation, and move one shard at a time | Chosen. No shard was moving at the end of any of three open loops. |

The two parts of the last option were not measured apart.

## Losing a storage machine

One run at 25,000/s killed a machine's three nodes. Status always said `available` and named no suspect, and the cluster was fully replicated
142 s later, without a violation. But **the slowest transaction took 74 s, and p50 was 1.7 s**, against a limit of 2 s for the slowest.

The run is not clean. The cluster was not fully replicated before the kill, for a cause that was not recorded, and three teams were evacuated
where one machine should cost one. So a second machine was probably down. An evacuation may move 300 MiB/s for each node and does not yield
to reads; that is the first suspect.

## Failed seeds

At a5ec025, 2 of 10,000 fresh seeds failed, both on liveness under a lasting partial fault; 2f669ee makes both pass, one at 4.96 s of the 5 s allowed.
An unfinished run at dc9c434 had three more liveness failures:

| Seed | Cause | State |
|---|---|---|
| 320003838, and also 1157 | A transaction's concurrent requests for split points exceeded a node's slots in every attempt | Fixed: they wait in a fair queue |
| 320001426, 320001582 | Logs stay behind a link with round trips of 0.6 to 1 s. By reading, earlier faults penalize the other nodes as much as the slow link | Fixed; see `placement.md` |

## A second set of machines

`packets.md` and `wake-ups.md` have the comparisons of single changes. The whole runs, in order:

| Build | Read-only | Writing | Cores | Device reads for each transaction | Peak/s | Per core | Note |
|---|---|---|---|---|---|---|---|
| 67671d2 | 9.8/35 | 23/55 | 9.2 | 0.82 | | | 24 nodes in teams; the load took 342 s |
| About f747b2e: our table reader, four read version proxies | 7.7/21 | 18/35 | 8.8 | 0.63 | 141,003 | 7,513 | New data on 30 nodes; the load took 271 s |
| 52b7c9f: shared wake-ups | 8.4/22 | 19/38 | 8.2 | 0.79 | 139,325 | 7,650 | 27 nodes from here on |
| 5759ff5 | 10.5/25 | 26/47 | 8.1 | 0.80 | 131,464 | 7,549 | |
| 5759ff5 | 9.5/23 | 22/40 | 8.4 | 0.78 | 131,409 | 7,776 | Directly after a peak |
| 5759ff5 | 8.8/20 | 21/37 | 8.9 | 0.77 | 130,753 | 7,490 | The same |

**The row table is too small.** After the peaks it held 32 to 103 MB of a node's 268 MB, with a resident size of about 195 MB. The budget shrinks it when
the resident size nears its ceiling, but scattered evictions probably free few pages, so it never grows back. Batches shrink with it, which adds compaction.
That would explain why device reads returned from 0.63 to 0.8. This is the next gain, and is not attempted yet.

**FoundationDB could not be loaded** on these machines, in two attempts. All data stayed on one team. In the first, the disks' free share of 7% was probably
below its limit for moves. In the second, with that limit lowered, the moves timed out while the load saturated the team, and three disks filled.

| Loss of a storage machine at 25,000/s, no spares | Slowest transaction | p99 | Fully replicated |
|---|---|---|---|
| 51fa0db: transfers yield to clients | 106 ms | 30/47 | Last evacuation done after 245 s |
| About f747b2e: relayed shards, a wider tolerance | 307 ms | 27/47 | After 93 s |

Seven pauses of 3 s at 100,000/s gave gaps of 0.41 to 0.61 s and a slowest transaction of 2.8 s at about 23b7f5d, and 0.34 to 0.50 s and 1.4 s at ae0144c.
A run of 30 minutes at 5759ff5 had p99s of 40 and 86 ms, 8.2 cores and two recoveries. Its row tables ended at 38 to 90 MB.
