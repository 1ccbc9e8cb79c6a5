# The native storage engine

[The design page](../docs/design/native-engine.md) describes the result, and [the selection](engine-selection.md) its tests and the way to a new default.

## Problem

With data six times the memory, storage took three quarters of the servers' CPU. RocksDB only wrote and compacted, behind our own reader. A prototype read
a cold row in a third of the CPU time. It had partitions of 32 MB with up to 16 deltas each, a resident index, and a mask of deltas for each base block.

That layout fails at 400 GB and 300 kB/s for each node. A batch of 7 MB has 560 bytes for each of 12,500 partitions, so each delta would be a
padded block. The index would take 1 GB of the 2 GiB. And once base blocks grow to shrink the index, their masks name nearly every delta.

## Scale model

`benchmarks/engine_layout_model.py` counts bytes and expected reads at that size, for rows of 320 bytes, uniform overwrites and scans of 12 rows. It assumes
that all indexes are in memory and that one read fetches a scan's blocks of one run. It omits the manifest and the unused parts of tables. **All figures are simulated.**

| Layout | Write amplification | Reads for a get | For a scan | Runs | Space | Filters (MB) |
|---|---|---|---|---|---|---|
| Goal | 10 | 1.2 | 2.5 | | 1.5 | about 400 |
| Shared tiers of 16 runs, Bloom filters only, base merged at 1/4 | 7.8 | 1.24 | 24.6 | 25 | 1.12 | 194 |
| The same with a list of all keys for each run | 7.8 | 1.00 | 2.16 | 25 | 1.12 | 1,205 |
| The same, base merged at 1/8 | 11.7 | 1.00 | 1.64 | 23 | 1.06 | 602 |
| **Key lists, and a middle run without one, merged at 1/20** | 9.0 | 1.01 | 2.09 | 22 | 1.12 | 396 |
| The same, merged at 1/32 | 10.6 | 1.01 | 2.06 | 20 | 1.12 | 321 |
| The same at 1/20, tiers of 8 | 10.0 | 1.01 | 2.08 | 15 | 1.12 | 396 |

Scans need key lists, and key lists for all changes do not fit. A middle run holds four fifths of the changes, which most scans must read anyway, so it
needs none. The engine uses tiers of 12, and creates the middle run only when the key lists exceed a tenth of the memory. Base blocks grow to about 24 KiB at this size,
which keeps their index at 200 MB.

Options that we rejected without building them:

| Option | Reason |
|---|---|
| A list of deltas for each partition | Each batch would change thousands of lists, and the manifest with them. Slices of shared runs give the same freedom. |
| Keys cut two bytes after their distinguishing prefix | In a sparse run that prefix ends right after the tenant id, and would match all of the tenant's scans. |
| Cleared ranges among the rows | A get would read a block of each run that has any. In the section's index they are exact and pageable. |
| A manifest log | Its torn tail looks like damage. Two whole copies take about 0.7 MB for each commit at 400 GB, a tenth of a batch. |
| Blocks padded to 4 KiB | Values of 2.1 KB would waste half of the disk, and compression would gain nothing. |

## Disk mix

An idle 32-core machine, `--memory 256MiB`, closed loop, 20 s after 10 s of warm-up, three alternating runs. Only the engine differs.

| | RocksDB | Native |
|---|---|---|
| Transactions/s for each server core | 7,120; 6,709; 5,970 | 8,960; 8,382; 7,982 |
| Storage CPU for each transaction (µs) | 110; 118; 131 | 81; 86; 91 |
| Bytes read from the disk for each transaction | 14,800-15,600 | 7,500-8,100 |
| Bytes written, the logs included | 4,900-5,500 | 2,600-3,200 |
| Read-only p99 (ms) | 565-688 | 459-532 |

That is 1.25 times, where the prototype gained 1.7. The runs are short, so they end before the steady state of either engine.

In a profile of a smaller mix on a loaded machine, gets took 15% of a storage node's CPU, scans 12%, `io_submit` 9% and batches under 2%. The reads are mostly
cache misses in the search of each run: `EntryCursor::seek` 5.4%, the lookup of section indexes 2.3%, Bloom filters 1.8%, `find_section` 1.8%; checksums took 2.6%.

## Each operation

`ENGINE=native build/bin/engine_benchmark` and the same without the variable, both at once on four cores of a machine with a load average of 130. The figures are CPU time.
Each cell has two runs, and a small optimization of the native engine lies between them. Wall times include the pacing of compactions, and say nothing here.

| Operation | RocksDB | Native |
|---|---|---|
| Cold get, 16 at a time (µs) | 20; 19 | 13; 14 |
| Cold scan of 12 rows, with an end key (µs) | 63; 62, with 2.5 reads | 36; 38, with 2.1 reads |
| The same with a limit only (µs) | 61; 61 | 40; 44 |
| Get of a hot row; from the page cache (µs) | 2.6, 2.9; 8.0, 7.9 | 2.2, 2.7; 5.1, 5.1 |
| Scan of 12 hot rows; from the page cache (µs) | 14, 14; 28, 30 | 13, 13; 15, 17 |
| Reverse scan of 12 rows (µs) | 37; 35 | 20; 18 |
| Scan of 10,000 rows; in reverse (ms) | 5.3, 5.0; 6.9, 6.2 | 2.4, 2.7; 4.0, 4.6 |
| Uniform overwrite, compaction included (µs for each row) | 6.3; 7.1, at 2.1 times the space | 3.6; 3.8, at 1.26 times |
| Sequential batch of 125,000 rows; of 2,000 (ms) | 251, 259; 33, 35 | 187, 197; 10, 10 |
| **Batch of 500 values of 100 kB (ms)** | 166; 180, at 2.0 times the space | **276; 273**, at 1.16 times |
| Get of such a value (µs) | 39; 43 | 30; 25 |
| Batch of 125,000 increments (ms) | 553; 532 | 149; 99 |
| Get of a counter (µs) | 5.7; 6.4 | 2.7; 2.3 |
| Batch of 25,000 range clears; one wide clear (ms) | 865, 783; 259, 410 | 180, 187; 8, 9 |
| Scan among 100,000 cleared ranges (µs) | 22; 31 | 9; 11 |
| Scan over a million scattered deletions (ms) | 186; 160 | 660; 142 |
| **Queue head after 1,000 dequeues (µs)** | 1.5; 1.5 | **1.9; 2.1** |
| The same after 10 million (µs) | 4.1; 4.3 | 1.2; 0.7 |
| Opening and the first scan (ms) | 24; 25 | 5; 5 |

The cold scan misses its goal of 25 µs. Two operations miss the limit of 10% slower. Large values pay for the space bound: their write amplification is 4.2 against 2.3.

The first scan over scattered deletions was 3.5 times slower than RocksDB's. A cursor whose rows were all hidden never loaded a block, and searched its key list for
each of them. It now loads the block after 16 such rows.

`overwrite_scale_model/100`, the real engine with data of 100 batches, measured a write amplification of 5.8, 1.21 times the space, and 1.00 file reads for a get and 2.7 for a scan of
16 rows without an end key. `overwrite_scale_model/1000` did not finish in 18 minutes. It is also no valid model of this engine: its tables have 200 kB, less than the
two copies of their manifest.

## Cheaper searches

In a cold scan, the kernel took 28% of the CPU time, and the search of the runs 41%. Three changes were timed together, beside their parent on a loaded machine; we did not time each alone.

- `KeyHeads` turns the binary searches of slices, sections and restart points into searches of one array, and a section index keeps its lists parsed.
- A table holds its cached indexes in slots, so a lookup needs no hash table.
- A repeated attempt skips the runs in which the first found nothing. A hash of the runs' state and of the read guards the mask.

| CPU time (µs) | Before | After, with the AVX2 checksum too |
|---|---|---|
| Cold get | 12.2; 14.6 | 8.8; 10.8 |
| Cold scan of 12 rows, with an end key | 33.9; 36.9 | 29.6; 30.4; later 24.2-31.9 in eight runs |
| The same with a limit only | 42.8 | 35.2; 38.6 |
| Get; scan from the page cache | 4.4; 15.4 | 3.5; 11.9 |
| Scan of 10,000 rows; in reverse (ms) | 2.1; 3.6 | 2.3; 4.0 |
| Queue head after 1,000 dequeues | 1.7 | 0.9 |

The cold scan still misses its goal of 25 µs. The kernel, the checksums and the read buffers take about 12 µs of it.

**Rejected: prefetching each step of the search for all runs first.** In a real storage node with 3 to 14 runs, half of the keys used it, and the time stamp counter timed both halves.
It saved 2% of a get and 5% of a scan, which is 1% of the node, for 150 lines. [A second try](disk-mix-profile.md#overlapping-cache-misses) was kept.

One cold get at a time had a p50 of 39 µs with and without concurrent batches and compactions, and a p99 of 168 µs against 110 (`time_cold_gets`; one run of 5 s on a loaded machine). We changed nothing for it.

## Cheaper writes

A row is now copied once into a table's buffer and compared once with its predecessor, and XXH3 uses AVX2. On an idle 32-core machine, with 10 benchmark processes on one disk, a uniform overwrite took
3.2-3.5 µs, from 3.4-3.7; RocksDB took 5.7-6.8.

Large values pay for the page cache: the kernel takes over half of their time. So only fewer rewrites help, and those cost space. A change of a large row makes no scan slower, so it counts less.

| Weight of a large row | Write amplification | Batch of 500 values of 100 kB (ms); RocksDB beside it | Peak space; in the unit test with 10 kB values |
|---|---|---|---|
| 1 | 4.2 | 365, 270, 299; 177, 164, 171 (idle) | |
| **0.6** | 3.3 | 189; 159 (loaded) | 1.44; below 1.5 |
| 0.5 | 3.1 | 290, 179, 199; 177, 164, 171 (idle) | 1.48; 1.51 |
| 0.5, and 0.125 for a row that replaces none | 2.5 | 149; 188 (loaded) | 1.60; 1.73 |

No weight meets both the space bound of 1.5 and the limit of 10% more time. We chose the space: the operation is 19% slower than with RocksDB, which uses 3.4 times the live bytes in the same run.
Passing a single-row block through a compaction, without a copy and a second checksum, should save about an eighth.

## Both ends of a queue

Popping 50 items from the tail of a queue cost 33 times the storage CPU of popping from its head (3,135 and 96 µs). The engine was not the cause: only forward scans of the row table
recorded spans of deleted rows. Reverse scans now do too, and the same run measured 120 and 125 µs.

## Open

- No real node has run at 200 times its memory, and [reads were measured](disk-mix-profile.md#one-large-node) only up to 12 GB. The middle run is covered by tests and seeds, but was never timed.
- Tables are written through the page cache, so that a database which fits it stays there. Direct writes should cut the CPU of large values and of compaction.
- Each commit writes the whole manifest. If the data exceeds 4,096 full batches, or batches are tiny, a log with checkpoints would be cheaper.
- Moves and restores still copy rows, not tables. Slices would let a receiver adopt a source's tables unchanged.
- A damaged directory of one table keeps the whole engine from opening.

`EngineContract.FlippedBitInTheTailOfAFileNeverAborts/native` failed with `--gtest_random_seed` 4 and 5, because no flip made the opening fail. The test was wrong: with those
seeds its one batch leaves no row, so the directory has only the two manifests, and a flip in one of them is harmless. It now first writes 20 rows that the batch cannot clear.

## Cleared ranges with long bounds

The first full CI with this engine as the default failed `test_range_clears_do_not_exceed_the_memory_of_a_node`. A cleared range weighed 64 bytes whatever its bounds, so
ranges of 4 KB made sections and their indexes 60 times too large. Now the bounds count where they are longer. Adding them to the 64 bytes instead counted short bounds twice, and took `SpaceFollowsRowsThatShrinkOrDisappear` to 1.5008 times the live data, against its limit of 1.5; that limit has little margin for small rows. The next runs are of that first version. With 75,000 such clears at `--memory 256MiB`, on a loaded machine:

| Engine | Peak resident size (MB) | Duration (s) |
|---|---|---|
| Before | 850; 856; 1,099 | 113 to 127 |
| After | 224; 229; 230 | 10 |
| RocksDB | 230 | 10 |

The script of an earlier bug then found a second cause. It saves 400,000 documents as a range clear and three sets, with names of 500 bytes. Cleared ranges filled 40% of each section's
weight, all of it in the index, and a compaction holds two indexes for each run. The peak was 368, 468 and 479 MiB. A section now ends once its cleared ranges take a sixteenth of it: 229, 230 and 238 MiB.
