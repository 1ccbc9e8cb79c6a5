# A backup that keeps up

## Problem

At 250,000 transactions/s the backup's window ended. One task read and uploaded in turn, the next manifest waited for it, and a lagging task scanned the log once for each stream.
The goal is a lag under 5 s against a store with 100 ms and 30 MB/s for each connection, also within a minute after a stall of 30 s. The options were compared on paper.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does one hot stream use several workers? | Consecutive spans run at once. | A division by keys makes each worker read the whole stream. |
| How is a log group read once? | One subscription for all its streams, which the log confirms in each batch | A cache of extents in the log needs readers that stay in step on one replica. `log.read_tail` has no failover across generations. Without the confirmation, a log of 0.4.0 would send one stream, and the others would be lost silently. |
| What bounds a task? | 10 s of reading, and the worker's 12 uploads | Halving a span after a timeout wastes 60 s for each halving. |
| Which number does an object's name have? | The highest that its manifest can get | The next manifest's number, as before, would let retention delete an object that a later manifest lists. |
| A slow or failed worker | Estimated durations, and a probe before its return | A duplicate task on another worker doubles the load if the store's total rate is the limit. |
