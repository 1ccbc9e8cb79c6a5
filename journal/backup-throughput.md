# A backup that keeps up

## Problem

At 250,000 transactions/s the backup's window ended. One task read and uploaded in turn, the next manifest waited for it, and a lagging task scanned the log once for each stream.
The goal is a lag under 5 s against a store with 100 ms and 30 MB/s for each connection, also within a minute after a stall of 30 s. The options were compared on paper.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does one hot stream use several workers? | Consecutive spans run at once. | A division by keys makes each worker read the whole stream. |
| How is a log group read once? | One subscription for all its streams, which the log confirms in each batch | A cache of extents in the log needs readers that stay in step on one replica. `log.read_tail` has no failover across generations. Without the confirmation, a log of 0.4.0 would send one stream, and the others would be lost silently. |
| What bounds a task? | 30 s of reading, and the worker's 12 uploads. | Halving a span after a timeout wastes 60 s for each halving. |
| Which number does an object's name have? | The highest that its manifest can get | The next manifest's number, as before, would let retention delete an object that a later manifest lists. |
| A slow or failed worker | Estimated durations, and a probe before its return | A duplicate task on another worker doubles the load if the store's total rate is the limit. |

## Measured

`benchmarks/measure_backup_limits.py` at 96a71015, one run each. Seven nodes with one replica, the writer and the store's Python server shared four cores of a machine whose load average was about 100.

| | 8 MB/s | 80 MB/s |
|---|---|---|
| Highest lag in 20 s | 1.8 s | 2.6 s |
| Below 5 s again, after a stall of 30 s | 3.1 s | 28.3 s |
| Largest stateless node, with `--memory 1GiB` | 231 MB | 478 MB |
| `backup verify` | 426 MB in 1.8 s | 6,354 MB in 10.0 s |
| Retention | 138 objects in 1.0 s | 1,322 objects in 6.5 s |
| A whole restore of an empty tenant | 29 manifests in 1.9 s | 40 manifests in 2.1 s |

A second run, at 0451c78f, had both rates at once on those cores, and reached 71 instead of 80 MB/s. For 8 and 71 MB/s it gave lags of 2.0 and 3.0 s, returns after 4.9 and 31.5 s, and nodes of 303 and 427 MB.
It verified 442 MB in 3.1 s and 5,845 MB in 12.3 s, which is 23.4 hours for 40 TB, and deleted 165 objects in 1.2 s and 1,237 in 6.0 s.

`backup start` of one team beside seven stateless nodes, one run each against the same store, took 7.0 s for 100 MB and 22.8 s for 1,000 MB. At f033f760 it took 11.0 and 70.7 s.
A backup also kept one window, and restored the same rows, while its stateless nodes were upgraded from 0.4.0 beside a log of that release.

The memory led to objects of at most a 128th of `--memory`. The scripts gave: a burst of 200 MB at 2 MB/s for each connection restorable after 12 s; 16 teams at a lag of 0.3 to 0.5 s from 8 s after a stall on; one stall of 21 s when a worker lost the store.

By these rates, 40 TB take 17.5 hours to verify, and a day's 7 million objects 9.6 hours to delete. A store that keeps seven passes of 40 TB takes seven times as long to verify.
The plan of a restore is unchanged. In the simulator it reads over 100 manifests a second at 100 ms, so two days of them take under half an hour.

## Not done

- No run had 250,000 transactions/s or 100 teams.
- A worker that loses the store during a task stalls the backup once, until that task fails.
- A span makes no durable progress before all its tasks have ended, so a new manager repeats up to eight spans.
