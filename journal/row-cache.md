# The row cache of a node whose data is on disk

## Problem

In the disk mix (`tenant-mix`, 5 million keys, one team, `--memory 256MiB`) the row table hit 22 to 26% of the reads. The goals are 60%, and 0.45 engine
reads for each transaction. **They are missed:** the changes below reach 33%, or about 0.76 engine reads.

## Where the memory and the misses go

The table's size followed the resident size, and fell from about 100 MiB to 20-30 MiB every 3 to 10 s. Each fall evicted every popular row, so the
cache never got past the hit rate of its first seconds. The falls freed little: with a table of 18 MiB the resident size was still over 200 MiB.

A walk of each thread's mimalloc heap, with a table of 91 MiB at 37,000 transactions/s:

| Part | MiB |
|---|---|
| Kept free for a 10 MB commit | 51 |
| Code and libraries | 28 |
| Heaps of the disk and RocksDB threads | 25 at first, 52 after a minute; a forced collection freed 16 |
| The event loop's heap, without the table | 26 |
| Unpersisted changes, as the table counts them | 45-70 |
| Cached rows: the rest of the table | about 35 |

## Changes

- **`LimitHysteresis`.** The table stops growing 12.5% of the memory before the ceiling and keeps that size. Only an excess of 3%, or one of 2 s, starts the deep
  eviction. It applies up to 512 MiB: a larger table takes seconds to evict, and I did not measure one.
- **Storage's disk threads collect their heaps** after a job, at most every 100 ms.

The three members of one team ran one version each, on the RocksDB engine, for 90 s at 38,000 transactions/s from one native client process. This is one run
on a loaded machine, so it gives counts only. All columns but the last are from seconds 30 to 90.

| Member | Engine reads for each read | Table, MiB | Mean resident size, MiB | Peak, MiB |
|---|---|---|---|---|
| Before | 0.783 | 25-96 | 197 | 212 |
| With the hysteresis | 0.671 | 91-92 | 200 | 212 |
| With both | 0.667 | 93-94 | 196 | 205 |

Without the collection, the deep eviction still ran after about a minute in another run. With 9.4 MB commits beside the mix, the peak was 220 MiB
before, and 219 and 225 MiB on two members with the hysteresis.

The disk mix on an idle 32-core machine, in three alternating runs of 15 s after 18 s of warm-up:

| Commit | Commits/s per server core | Bytes read from the device for each commit | Stateless µs for each commit |
|---|---|---|---|
| ecd5c7a3, before | 6,609, 6,965, 6,871 | 15,917, 15,514, 15,592 | 20.7, 19.1, 19.8 |
| 1c939381, with both | 8,334, 6,477, 7,547 | 14,128, 15,046, 14,016 | 15.6, 20.4, 17.4 |

The median reads 9% fewer bytes. The median rate is 10% higher, but **that gain is not established:** the ranges overlap, and the cost of the unchanged
stateless role moved as much. Nothing here was measured on the native engine.

## Failed tries

| Try | Result |
|---|---|
| Hold the size from 2% before the ceiling | The first fill reached 113-122 MiB. Those pages stay resident, and the table settled at 72 MiB. |
| Hold from 9%, and evict at any excess | A deep eviction about every 20 s |

## Not built

A model drove the real `RowTable` with one member's share of the mix, at 35,000 transactions/s and a fixed limit. The figures are simulated engine reads for each
transaction, of 1.13 reads, during the fourth million.

| Policy | 88 MiB | 140 MiB |
|---|---|---|
| Today's sweep | 0.702 | 0.607 |
| The same with batches of half the size | 0.693 | |
| A count-min sketch for admission, and eviction by uses for each byte | 0.655 | 0.565 |
| That with batches of half the size | 0.637 | |

I had expected frequency to be the main gain. It saves 7%, and only 3% without the weighting by size. That weighting raised the model's resident size by 13 MiB
at the same limit, which cancels most of it. Routing ranges with a common prefix to one replica saved under 1%. Uniform read-modify-writes and dequeues miss
0.21 times for each transaction at any of these sizes.

So the goal needs about 170 MB of cached rows, five times today's. In the order of their size:

1. **A second tier for clean rows,** in segments of 2 MiB with about 18 bytes of overhead for each row instead of 190. The sweep moves reused rows into it, and a write or a clear
   invalidates them. Segments can be unmapped at once, so the tier could also take much of the 51 MiB that is kept free, if the transport reported a large frame before buffering it.
2. **Less memory in the engine.** RocksDB's own threads still do not collect their heaps.
3. **A compact read window.** A change of 330 bytes takes about 530.
4. The sketch, as the admission of that tier.
