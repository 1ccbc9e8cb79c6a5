# The hops of a commit

## Problem

Between separate machines a commit costs its serial hops. It had nine when idle: to the proxy, a round trip for the version, one
to the resolvers, to the logs, to the sequencer, to the proxy and to the client. The version came first, so four hops of the
slowest proxy also delayed every later batch.

## Options

| Option | Assessment |
|---|---|
| Version last: the sequencer calls a resolver in its own process | Built. 7 hops. |
| The logs answer the proxy | Built, for one log group. 6 hops. With several groups each read version would have to ask all logs. |
| A sole proxy in the sequencer's process | Built. 4 hops, for a few lines in the placement. That node also serves the read version batches, so it is used only while one proxy suffices. |
| Payloads pass through the sequencer | Not built. 6 hops, but one node would send three times all written bytes. |
| Payloads go to the logs in parallel, and the sequencer orders them | Built, measured and removed; see parallel-payloads.md. |

`benchmarks/count_hops.py --duration 5` with 20 ms for each hop, medians of one run each. The four clusters ran at the same time, at a
load average of 160 on 32 cores, which adds 0.8 to 1.2 hops to a blind write. `hot-range` ran on the same clusters with 300
clients. The simulated figures are from the test `CommitHopCount`. In all rows a read takes 6 simulated hops.

| Design | Blind write: simulated, real | Read and rewrite: simulated, real | `hot-range` commits/s |
|---|---|---|---|
| Version first | 9, 10.2 | 15, 19.7 | 104 |
| Version last | 7, 8.0 | 13, 14.7 | 111 |
| And the logs answer two proxies | 6, 7.1 | 12, 13.5 | 116 |
| A sole proxy beside the sequencer | 4, 4.8 | 10, 11.0 | 146 |

Without the relay, three alternating runs of `hot-range` at load averages of 100 to 160 gave 2,500-2,945, 2,280-3,041, 2,771-4,263
and 2,518-3,726 commits/s for the four protocols. The noise exceeds any difference, as it did for `tenant-mix`.

An earlier measurement had 22.8 hops for a read and rewrite, and the guess was a hidden wait in the protocol. None was found. The same
code took exactly 15 in the simulator, and 16.0 to 17.8 on real processes at a load average of 80 to 110, with one key or many, and through
`libfdb_c.so` too. One later build gave 23.8 and then 15.0 within two minutes. Syncs and scheduling on a busy machine are the
likely cause, so the benchmark now prints the mean of each stage.

## What assigning the version last breaks

The resolvers see a commit before admission at its version. A refused commit would leave its writes there: growth refused by a
quota would abort the clears that free it, and an expired commit would conflict with its own retransmission. The proxy therefore
withholds what its current metadata refuses, and the sequencer checks the expiry. Only a delta that arrives between the
submission and the grant can still cause such a false conflict.

The verdicts now precede the routing, so the code that cut rejected transactions out of encoded payloads is gone. So are the
resolver's reordering of batches and the proxy's knowledge of resolvers, because the sequencer also enrols the retries.

## What the logs' answers break

The sequencer is no longer the first to know of a commit. Besides the read version, this affects tenant lookups: a commit could
succeed in a tenant that a later lookup did not find. Lookups now wait for the last delta that has a version, committed or not.

## Wrong guesses

- The round trip for the version had also been a pacer. Without it, at a latency of 60 ms, batches could take all eight slots
  at once and then pause, and `OpenLoop.RecoversFromALatencySpike` failed. The interval now follows the measured latency.
  Half of it is a calculated choice, for under 1,000 batches/s at round trips of 2 ms; no other fraction was measured.
- The first placement had one resolver at every size, by the figure of `resolver_benchmark`. A real fleet had already saturated one
  at 500,000 transactions/s, so the count is one for each 400 storage nodes.
- `LaggingStorage.SeveralGenerationsBehind` began to fail, which exposed an older defect: each fenced log kept a full cache for
  5 s. They now share one.

## At the size of a fleet

In the simulated `calibration` scenario (300 storage nodes, 250,000 transactions/s) the process with the sequencer and the resolver
is 23% busy. The scenario fails its checks of those two roles, whose real figures (0.18 and 0.14 cores) are from separate processes
and the earlier protocol. It needs a new real run.

## When the shared process lacks CPU time

With 10 client processes on an idle machine, the process of the sole proxy, the sequencer and the resolver saturated at 396,000 to 460,000
transactions/s, where 690f78b made 663,000 to 676,000.

| Option | Assessment |
|---|---|
| Make that process cheaper | The figures above already include a faster conflict set. Its profile is flat: no function exceeds 8%. |
| Separate the roles whenever another node is on the same host | Not built. It would cost two hops at any load, also behind a slow relay. |
| Separate them above a rate of commits | Not built. A slow machine saturates below the threshold. |
| Separate them, and then add proxies, above 0.7 cores for each node | Built. It takes 5 s and a recovery. |

`bench --warmup 8 --duration 6 --processes 10 --clients 6000`, alternately, at load averages of 65 to 123. The last row also has other changes.

| Build | Transactions/s |
|---|---|
| 690f78b | 349,146; 340,882; 364,066 |
| 67671d2 | 202,140; 178,696; 206,910 |
| b1910d7 and, in the third run, 5c801cc | 308,772; 341,208; 419,487 |

The guess that this process also limits the loop with 4 client processes was wrong: with the roles apart, it made 327,000 to 351,000/s, against
349,000 to 363,000 before on another machine. Its clients do about 105,000 transactions for each core, against 130,000 at 690f78b, so the client's
share of first reads is the next suspect. The sequencer's process takes 1.0 to 1.3 µs for each transaction, which limits it to about 900,000/s.
