# Calibrating the simulator's cost model

The reference is a real run of commit ff282d9: 300 storage nodes, 2,000 client processes and 250,000 `tenant-mix`
transactions/s. The fleet scenario first had 12 read version proxies, 8 commit proxies, 4 resolvers and round trips
below 1 ms. It then got the real run's 32, 16 and 1, and its round trips of 2 to 4 ms. The section on the second fleet
has the present layout.

## What the first model missed

The first constants were estimates. On the real layout they gave a third of the real CPU. Counting each role's events
showed that the missing CPU follows the number of processes and not the number of messages:

| Role | Processes | Turns/s | Real cores | First model | Missing for each turn | Missing for each process |
|---|---|---|---|---|---|---|
| Sequencer | 1 | 14,000 | 0.12 | 0.12 | 0 µs | 0% |
| Read version proxies | 32 | 215,000 | 3.93 | 2.05 | 9 µs | 6% |
| Commit proxies | 16 | 68,000 | 2.21 | 1.21 | 15 µs | 6% |
| Controller | 1 | 2,000 | 0.08 | 0.02 | 31 µs | 6% |
| Logs | 12 | 38,000 | 2.63 | 1.37 | 33 µs | 10% |
| Storage | 300 | 367,000 | 21.14 | 5.00 | 44 µs | 5% |
| Rate limiter | 1 | 1,600 | 0.10 | 0.02 | 50 µs | 8% |
| Resolver | 1 | 1,900 | 0.21 | 0.03 | 95 µs | 18% |

There were two options:

- *Larger request costs.* Storage would need 42 µs for a point read and 140 µs for a range read. By arithmetic, the
  busiest storage node would then be about two thirds busy; the real figure, known later, is 12%. This was not run.
- *A wake-up cost that grows with the idle time before the turn.* One percentage covers storage and both kinds of proxy.
  It would fit caches that go cold on shared cores, but no profile of the real fleet confirms that cause.

The second was chosen, at 7% and up to 200 µs, with lower costs for turns, sends and receives. The controller and the
rate limiter were then 57% and 42% too low, and got a constant each; so did the resolver and the logs' disk jobs.
docs/design/simulator.md lists the constants and the errors. The two smallest roles agree only in the scenario that was
fitted: with the shard map of `fleet`, one run had the controller 36% high and the rate limiter 32% low.

## Predictions with the constants frozen

| Run | Real | Simulated |
|---|---|---|
| 30 storage nodes, one proxy of each kind, 25,000/s: server cores | 3.8 | 3.5 |
| The same: read-only and writing p50 | 14.0 ms, 30.2 ms | 10.9 ms, 24.6 ms |
| 300 storage nodes, 500,000/s: server cores | 43.9 | 36.2 |
| 300 storage nodes, 1,000,000/s offered | 450,000 to 620,000/s | 1,000,070/s |

The real run with 30 nodes used an earlier commit, and its simulation assumes one log group. At 500,000/s the real logs
and commit proxies used less CPU than at 250,000/s, which no constant of this model can reproduce. The last row is a
miss: the real limit was the tunnel on the client machines, and the model has no machines and no tunnel.

## The second fleet, and a packet limit

Commit 27708f1 ran with 16 read version proxies, 6 commit proxies and 3 log groups. With the old constants, the model had
storage 6% high, the proxies 14% and 18% low, and the logs 10% low. The resolver, controller and rate limiter were off by 32% to
43%, so their three constants were fitted again.

Each machine's interface now handles one write in 19.5 µs. That comes from an echo benchmark (64,000 packets/s) and from the
clients' packet counts at 250,000/s (1.25 for each write), not from the runs at higher rates.

| Offered 1,000,000/s | Real | Simulated |
|---|---|---|
| One resolver (simulated before the real run) | About 500,000/s | 998,721/s |
| Four resolvers | 998,659/s | 998,305/s |

The first row is a miss: the model charges the resolver by the batch, while its real cost grows with the age of the read versions.
The second only shows that neither system saturated. The packet limit did reproduce the real collapse after outages (`fleet.md`).

## Saturation

Four real runs on 30 and 36 machines were offered 1,000,000/s and completed less (`journal/measurements/fleet.md`). The model was first run on them
unchanged, and then with one change at a time. Figures are thousands of commits/s, for 1 to 3 simulated seconds.

| Storage nodes, commit proxies, client processes | Real | Unchanged | With 2.3 µs for each KiB | And 10 packets in flight | And 2 instead |
|---|---|---|---|---|---|
| 12, 2, 160 | 573 | 175 | 125 | 240 | 538 |
| 12, 1, 160 | 269 | 5 | 10 | 65 | 190 |
| 12, 2, 20 | 550 | 555 | 510 | | 541 |
| 9, 2, 24 | 461 | 600 | | | 560 |

- **The unchanged model collapsed where the real cluster did not.** Every write was a packet in an unbounded queue, while TCP merges
  the writes of a backlogged connection. Ten packets, Linux's initial congestion window, was the first guess, and far too many.
- Two is a fit, not a measurement. It probably also stands for the real clients, which batched more because 16 shared four cores.
- The byte cost is the median of three machines that sent in bulk: 151, 442 and 682 MB/s. That spread alone exceeds the 25% tolerance.
- With two packets in flight the scaled-down retry storm (`fleet.md`) disappears, with either backoff. Its test therefore keeps one
  packet for each write. No single setting has been shown to reproduce both the storm and the saturation.

## 1,000 storage nodes

`fleet-large` held 1,000,000/s and recovered from the loss of a log in 1.11 s and 1.01 s, in runs before and after the
last change to its set-up. It showed two limits of the product:

1. **The batch interval grows with the proxy count**, even at no load: 12.8 ms for each of 32 read version proxies,
   and 25.6 ms for each of 64. The read-only p50 is 18 ms and 40 ms, against 10 ms without batching. Capping
   `min_interval_` at `max_interval_` in `BatchPacer` would bound it, at the price of more batches at the sequencer.
   With half the proxies and a smaller scale factor, the read-only p50 at 1,000 nodes is now 18 ms.
2. **A log copies each metadata delta for every node.** The first set-up created 212,000 shards in one delta. No
   transaction committed in the first second after it, and the simulator grew to 29 GB with the logs' send buffers.
   A bound on the size of a delta, or one shared buffer for all subscribers, would prevent it.

The set-up now sends deltas of 4,000 changes. With one shard of each tenant in a delta, that took 537 s of wall time;
with adjacent keys it takes 171 s.

## Wall time

`fleet` takes 730 s with huge pages, against a goal of 600 s; it took 760 s before the last change to its set-up.
Side by side, huge pages cut the calibration scenario from 85 s to 67 s, and a simulated
second of `fleet` from about 30 s to 21 s, although an earlier comparison had shown no gain. The profile is flat: no function
has more than 6% of the samples.
