# The limits of the message path

Each goal for messages, with its stage times, the hardware's limit and what stands in the way. All machines are AMD EPYC virtual machines on shared hosts.
`scripts/fleet/measure_stages.py` measures the stages of a running cluster. The fleet's figures are those of its [first run](where-the-time-goes.md), which preceded the
fixes of [first reads](first-reads.md#a-third-of-the-fleets-first-reads-missed) and [role counts](role-counts.md#what-the-real-fleet-changed). The [second run](where-the-time-goes.md#second-run-commit-7361bd42) followed them: 38 and 770 ms read-only, 141 and 1,245 ms writing, and 391,000/s at most.
[The final comparison](measurements/final-comparison.md) has the last runs on one machine.

| Goal | 0.3.0 | Now | Limit | State |
|---|---|---|---|---|
| [Local fleet](#the-local-fleet): 5 server cores | 15.6 | 7.2-7.8 | 3.8 | Missed |
| The same: p99 of 10 and 20 ms | 49-72, 86-123 | 11-65, 16-97 | The host's contention | Writing: met on a quiet host only |
| [Light client](#a-light-client): 80 µs | 260 | 244 | 70 | Missed |
| [Disk mix](#the-disk-mix): 30 µs for messages, proxies and logs | 65 | 18-35, and storage's share | About 16 | Missed |
| [One slow proxy](#one-slow-proxy): p99 rises by a fifth | | 63% or more for 33 s, then 0 (simulated) | 0, with a batcher | Missed for 33 s |
| [Fleet](#the-fleet): read-only 10 and 50 ms | 23-27, 201-246 | 44, 541; at best 23, 147 | 6, without steal | Missed |
| The same: writing 25 and 100 ms | 102-108, 422-664 | 274, 1,786; at best 87, 299 | 14, without steal | Missed |
| The same: 1,000,000/s | 695,000, in memory | 313,000, from disk | 1,400,000, with no time for the server | Missed |
| [`fleet-large`](#the-simulated-large-fleet): sequencer 30% busy; 2,000,000/s | 64% | 66% (simulated) | About 5% for the bytes | Missed; 2,000,000/s not run |
| [In memory](#data-in-memory): 70,000/s for each core | 33,000-37,000 over 60 s | 45,000-47,000 over 60 s, at a p99 of 90-211 ms; 60,000-64,000 over 12 s | About 105,000 | Missed |
| [Hot keys](#hot-keys): 5 times FoundationDB | 3.3-4.4 | Not compared again | 7.6 hops for each hand-over | Not shown |
| A neighbor leaves a writer 80%; [idle watches](idle-watches.md) | 11-13%; 22 MB/s | 102-120%, but 56-81% on a loaded machine; 0.01 MB/s | | Met on an idle machine |

The fleet of 0.3.0 held 10 GB in memory. This one held 522 GB on disk, and ran a backup.

## The local fleet

[Role counts](role-counts.md#results) has the runs; no later change affects light clients at this rate.

| Work each second | Cores | Avoidable |
|---|---|---|
| 29,000 reads, each a wake-up of 85 µs | 2.5 | No: a node gets one every 10 ms, so none can share a wake-up. |
| 25,000 read version requests; 6,250 commits | 0.8; 0.5 | No |
| 25,000 other wake-ups of storage | 2.2 | In part. A node has 22 stream batches, 10 ticks and 10 replies a second. |
| Logs; other stateless work | 1.2; 0.5 | In part, by fewer syncs and at the price of latency |

The mean stages take 0.46 and 0.49 ms for a read version, and 0.38 and 1.12 ms for a commit, of which the sync has 0.55. So the protocol does not set the p99. It was 9 to 12.5 and 14 to 17 ms while the
machine waited 2 to 7 s for its host's cores, and 25 and 40 ms while it waited over 50 s.

**In the way:** the price of a wake-up with cold caches. The requests alone take 3.8 cores, so the goal needs the other 3.9 cut to 1.2. Stream batches cannot be much rarer, because first reads
miss once storage is 100 ms behind. Ticks carry the heartbeats.

## A light client

A C program with the same hand-offs and two loopback round trips takes 70 µs. The library's 244 µs have [a flat profile](light-client.md): OpenSSL 17%, `send` 15%, `epoll_wait` 13%, and no function of ours above 0.9%.
The native client, which has no hand-off, takes 205 µs.

**In the way:** 5.2 sleeps for each transaction, after each of which the caches are cold. All listed candidates together would not reach 80 µs. A client that is busy enough to batch takes about 21 µs, or 36 µs through the library.

## The disk mix

At the peak the logs take [5 to 12 µs and the stateless node 13 to 23](measurements/disk-mix.md), depending on the machine. Storage's share of messages was 30 µs
and has not been profiled again, so the sum is probably near 55. The limit is an estimate: 2 µs for the logs and 4 for the stateless node, as at 250,000/s, and a third of storage's 30 µs, if it got three reads with each packet.

**In the way:** batch sizes. At a tenth of the in-memory rate, the same batches and syncs serve a tenth of the transactions.

**The stateless node's 9 to 19% above 0.3.0 did not reproduce at an equal rate,** nor in the final disk mix. It did [at the peak in memory](measurements/final-comparison.md#data-in-memory), with 10%, and remains unexplained there.

| Load | 0.3.0 (µs) | e39623ae |
|---|---|---|
| 250,000/s in memory, alternately on an idle machine | 4.0; 4.1; 4.1 | 4.2; 4.0; 3.9 |
| 5,000/s with TLS and `libfdb_c.so`, at the same time on a busy machine, one run | 68.6 | 69.7, for 3 to 4% more batches |

No function differed by more than 1.2% of the second row's profile. The 9 to 19% came from closed loops on a contended host, where 0.3.0 waited longer for storage and so probably formed larger batches. That was not measured.

## One slow proxy

Simulated, by `commit_fan_out_benchmark --stall-fraction 0 --groups 1 --seconds 5`, in one run each:

| | The others' logging (ms) | Writing p50, p80, p99 of all clients |
|---|---|---|
| No delay | 5.9 | 21, 23, 32 |
| `--proxy-delay-ms 30` | 29.6 | 47, 53, 120 |
| No delay, `--fault-warmup-seconds 45` | 5.9 | 21, 22.5, 25.6 |
| Both options | 5.9 | 21, 22.5, 25.6 |

The controller moves the proxy after about 33 s, if a host is idle. On the fleet none was, and the logs held the other proxies' batches for 46 ms on average.

**In the way:** a version is assigned two hops before its record reaches the logs, and logs write in version order. A [batcher](commit-fan-out.md#afterwards-a-batcher) would remove that wait, but it is a second kind of proxy
and passes all written bytes through one machine. It is not built. Redirecting the slow proxy's clients would not suffice: one batch in 3 s already delays 1% of all commits.

## The fleet

| Mean stage at 250,000/s (ms) | Automatic counts | 4 commit proxies, 3 log groups, 1 resolver, no backup | Limit |
|---|---|---|---|
| Read version: queue; confirmation | 1.3; 11 | 1.3; 6.2 | 0; 3 |
| Commit: queue; resolution | 23; 31 | 3.6; 12 | 0; 3 |
| Commit: logging | 87 | 27 | 5 |
| Within it: the wait for earlier versions; the sync | 46; 2.9 | 8.4; 2.2 | 0; 2 |

The limits count idle round trips of 3 ms. Under load the median round trip was 8.5 ms from a client machine and 7.2 ms from a storage machine, and the read-only goal allows two in 10 ms.

**In the way of the latency:** the hosts withheld 2 to 58% of the runnable time of the log and stateless machines, and a commit waits for the slowest of 15 to 28 of them. The simulator has similar medians if each process
is stalled for a quarter of the time, for 12 ms on average. It shows what fewer machines can gain (seeds 1 to 3):

| Commit proxies, log groups, resolvers | Writing p50 (ms) | p99 |
|---|---|---|
| 10, 5, 2 | 96-102 | 258-283 |
| 10, 5, 1 | 76-83 | 168-211 |
| 10, 2, 1 | 69-71 | 174-182 |
| 10, 1, 1 | 62-63 | 152-174 |
| 4, 1, 1 | 51-59 | 137-170 |
| 1, 1, 1, which is a batcher's best case | 44-47 | 141-154 |

So no layout meets 25 and 100 ms on such machines, and the real ones cannot carry the packets of the last three rows. Acknowledgments from a majority of each group would shorten the tail, but a recovery could then not proceed from one replica.

**In the way of the rate:** a packet costs a storage machine 49 µs outside the server, and a transaction took 5.2 packets and 220 µs in the server. A light client's read takes three packets, because the reply's acknowledgment has no request to share one with. At 1,000,000/s the 158 cores that
are not stolen allow 158 µs for each transaction, and the packets of 1.2 reads alone take 176.

## The simulated large fleet

By calculation, the sequencer sends 32,000 messages a second for 5,300 commit batches, answers 10,700 read version batches, and receives 14,000 reports from 24 logs. The transactions' own bytes take about 5% of a core.
Its load thus follows the batch rate, and not the transactions.

A bound on the total rates, of 2,000 commit batches and 4,000 read version batches a second, lowered it to 42 to 43% in one run. The p50 was then 11.5 ms read-only and 33 to 35 ms writing. That bound was not kept: it still fails the check, and would
lengthen every interval of such a cluster from 3 to 8 ms even when the sequencer has time. The scenario and its limit are unchanged.

**In the way:** 30% needs intervals of over 10 ms, or a tier of processes that merge the proxies' batches, which costs each commit two hops. The scenario with automatic counts, and 2,000,000/s, were not run: five simulated seconds take 13 minutes.

## Data in memory

[First reads that leave together](first-reads.md#reads-that-leave-with-their-batch) raised the median of runs of 12 s from 46,000 to 63,000 for each core, at a writing p99 of 11 to 13 ms. The baseline 6f39b84 had 42,000 to 72,000 in the same runs.
Through `libfdb_c.so` it is 43,000 to 53,000, and two of those three runs had a stall of almost a second.

| µs for each transaction | Measured | Wake-ups a second |
|---|---|---|
| Storage event loops | 8.0-8.3 | 12,000 |
| The stateless nodes | 4.0-4.1 | 7,000 |
| Logs: event loops; writes | 1.9-2.0; 0.8-0.9 | 5,000; 4,000 |
| Compaction and engine writes, which come in bursts | 0.7-1.0 | 1,000 |

[Runs of 60 s](measurements/final-comparison.md#data-in-memory) on a slower machine took 10, 5.4, 3.4 and 2.8 µs for these rows, and missed the p99 too. The goal is 14.3 µs. The limit of 9.5 µs is an estimate: the best closed loop of any version took [10.2 µs](baseline.md#against-the-baseline-over-time), with hardly a wake-up.

**In the way:** 28,000 wake-ups a second, and a flat profile in which no function has over 3.3%, apart from the scheduler. Longer intervals would trade latency for CPU time at every rate; that was not tried. The p99 of the long runs is unexplained; each had shard moves and compactions on the one disk.

## Hot keys

A key admits one commit in [7.6 hops](contention.md#reading-before-the-conflicting-write-commits). The simulator makes 3,270 commits a second at hops of 1 ms, where 25 pairs of keys allow 3,290.
An idle 32-core machine made 14,262, 14,423 and 14,517, at 2.01 attempts each and a p99 of 266 to 287 ms. That allows 0.23 ms for each hop, the log's sync included.

**In the way:** the hops themselves. Releasing the next waiter one turn early would leave about six, which is 1.27 times the rate; the goal needs 1.15 to 1.5 times. It is not built.
