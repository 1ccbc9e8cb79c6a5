# Pacing background work, and staying within memory

All figures are from a 32-core AMD EPYC virtual machine with one disk for all nodes.

## Latency spikes

With large, rare batches the CPU cost was on target, but the p99 was not. Per-second latencies of
`scripts/run-demo.sh --duration 36 --warmup 4 --rate 400000 --processes 8 --clients 8000` on an
otherwise idle machine showed three kinds of spike. I attributed them by their timing, not by tracing:

| Spike | Cause | Change |
|---|---|---|
| Writes, 100-200 ms | The members of a team see the same stream, so all wrote a 400 MB batch at once, in front of the logs' syncs | Each batch starts at a random 50-100% of its size or interval, and is written at 64 MiB/s while memory has room |
| All, 500-900 ms | The compaction rate was twice the batch size each second, which had been 100 MB/s and became 860 MB/s with larger batches | A quarter of the batch size each second, at least 100 MiB/s |
| Reads, 50-130 ms | A shard move fetched 128 MiB as fast as it could, then paused | An even 24 MiB/s in smaller pages |

The three were measured together, in alternating runs:

| Commit | Read-only p99, ms | Writing p99, ms | Storage µs per commit |
|---|---|---|---|
| 175bfef, before | 786, 549, 573 | 803, 590, 623 | 10.0, 9.6, 10.2 |
| 94aa46e, paced | 8.3, 9.5, 10.1 | 32, 35, 47 | 10.9, 11.5, 10.7 |

The 8% more CPU is probably the smaller average batch. The writing p99 is still above 20 ms at this rate.

**Direct I/O for batch files did not remove the spikes.** In 24 s runs at 25431b5, the writing p99 was
108, 62 and 62 ms with buffered writes, and 56, 60 and 78 ms with `O_DIRECT`. Storage CPU was 13.3, 12.2
and 11.5 µs against 8.4, 8.8 and 11.7 µs, but the two cheap runs lack the read spikes that I attribute to shard
moves, so that comparison is confounded. It was not adopted, since it also keeps new files out of the page cache.

## Memory

Counting the row table's bytes was not enough. With `--memory 512MiB` (537 MB), six workloads in a row
with different value sizes took the resident size to 557, 654, 757, 804, 802 and 870 MB, presumably because
eviction frees scattered objects whose pages another size class cannot use. Halving the table's limits
as the resident size goes from 90% to 100% gave 531, 603, 579, 583, 572 and 595 MB. The cost is a
smaller cache and window after such a change, because the allocator rarely returns huge pages.

## Quiet tenants

One team, `bench --keys 400000 --rate 50000 --duration 5` at 013d23d, three runs on an idle machine. I
did not measure it without the budget for each turn.

| Neighbor | Read-only p99, ms | Writing p99, ms |
|---|---|---|
| None | 7.6, 1.6, 1.9 | 10.0, 4.2, 11.0 |
| `reverse-scan`, 4.7 million rows/s | 3.7, 3.0, 3.4 | 6.9, 7.1, 6.6 |
| `point-read` in one tenant, 4,000 clients, 950,000-995,000 reads/s | 9.2, 4.4, 4.3 | 12.3, 6.8, 6.8 |

Against the median of the runs alone, the scanner costs reads 1.8 times and the flood 2.3 times. The
budget defers the reads themselves, but not the decoding of the flood's requests.

## Repair

A new member holds the logs instead of spooling the stream to its own disk. Logs serve a lagging reader
from disk with bounded memory, so spooling would add a second log format to save only log space.

`benchmarks/repair_benchmark.py` at 013d23d, three runs on an idle machine. Times run from the kill
until the new member has caught up.

| Run | Rebuild | Half load alone: read-only and writing p99 | With the rebuild |
|---|---|---|---|
| 1 | Did not finish within 260 s, loading included | | |
| 2 | 13.8 GB in 38.3 s: 359 MB/s | 11,928 and 12,452 ms | 2.4 and 219 ms |
| 3 | 14.0 GB in 52.8 s: 265 MB/s | 14,156 and 14,549 ms | 4,588 and 4,719 ms |

The rate exceeds 200 MB/s. The latency comparison shows nothing: the runs without a rebuild stalled for
over 10 s. They reused the directory of the interrupted first run, with about 14 GB on each of three
nodes and one disk, so compactions or lack of space are suspects. `large-engines.md` continues this.
