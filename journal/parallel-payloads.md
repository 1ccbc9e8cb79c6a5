# Payloads to the logs in parallel with resolution

## Problem

A proxy outside the sequencer's process waits two hops for its version and verdicts before it sends anything to the logs. Every later
version, of any proxy, waits for that too.

## What was built

Commit 25f008c has the whole design, with a scenario and a seeded bug for each rule; its parent 139b1cc is the reference.

- The proxy sent each log a draft: the routed payloads, with each transaction's span and the offsets of the versionstamps.
- The sequencer sent each log an order with the version and the rejections. The log joined the two, cut out the rejected spans, filled
  in the version and built the outcome record.
- A draft that a delta had outdated was not submitted again. Its grant told the proxy to append as before, and that append replaced the
  draft. So no delta waited for a proxy, and no list of refused drafts was needed.
- A versionstamped key was routed for the versions up to its transaction's expiry. If its shard differed within them, the batch had no draft.

A commit took 5 hops instead of 6, and 6 instead of 7 with several log groups, for 11 messages a batch instead of 8. The first version
wrote a key's versionstamp 8 bytes too early, which unit tests and most seeds caught at once; 121 seeds passed afterwards.

## Measurements

Simulated: `--scenario calibration-slice --seed 1`, with both proxies apart from the sequencer. The rows also vary the pacer's share of the last
batch's latency. Latencies are in ms.

| Protocol, pacer | Writing p50, p99 | Cores: logs, proxies, sequencer |
|---|---|---|
| Serial, 1/2 | 20.0, 28.2 | 0.47, 0.25, 0.09 |
| Drafts, 1/2 | 18.2, 26.6 | 0.51, 0.26, 0.11 |
| Drafts, 1/4 | 17.4, 25.3 | 0.70, 0.28, 0.12 |
| Drafts, 1/8 | 17.2, 25.6 | 0.88, 0.31, 0.15 |

So the pacer costs about 1 ms, and removing that costs half a core. It was not shortened.

Real, on the slice at 25,000/s. One of the two proxies shared the sequencer's process and sent no drafts.

| | Serial | Drafts |
|---|---|---|
| Writing p50/p99 | 26.1/70 | 22.6/55, 25.3/56, 25.1/58 |
| The same with read versions paced by 3 ms | 21.7/50, 20.5/44 | 21.7/51, 21.0/52 |
| The other proxy: mean of queue, resolution, logging | 1.4, 4.2, 4.5 | 1.3, 4.5, 3.8 and 1.1, 5.4, 3.3 |
| Log cores; log packets/s | 0.87; 28,000 | 0.97; 30,000 |

## Decision

Removed. The simulator promised 1.8 ms, and the real stages gained 0 to 0.4 ms. The guess is that a record then waits for the slowest of six
messages to the logs instead of three, on a network whose delays have a long tail. Drafts also kept two commit paths alive, and turned the
definite errors of a failed sequencer into unknown outcomes. Several log groups were not measured on real machines.

## A wait that the same runs exposed

The proxy beside the sequencer spent 7 to 9 ms logging, against about 4 ms for the other. The first guess was the wait for the other proxy's
versions. But a log that answers any proxy reports to the sequencer only every 4 ms, and this proxy relied on those reports. It now asks the logs too.
