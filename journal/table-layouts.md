# Leveled or tiered compaction, and separate value files

## Problem

The goals for a node with 100 times its memory are a write amplification of 8, disk use of 1.5 times the live data, and 1.5 and 4 device reads for a get and a
scan of 16 rows. Leveled compaction wrote 13 to 17 times.

## Method

`engine_benchmark --benchmark_filter=overwrite_scale_model/1000/`, a scale model: 2 million rows in 1,000 batches, overwritten uniformly, which is the
worst case. Reads are counted as system calls, and disk use is sampled between compactions. Each row is one run, in tmpfs.
Commit ea5ee11 has the tiered and the separate-value layout, and 0e8bb91 removes them.

## Results

With RocksDB's reader, at ea5ee11:

| Layout | Write amplification | Disk use | Reads for a get; a scan |
|---|---|---|---|
| **Leveled, size ratio 10** | 14.2 | 1.16 | 1.02; 4.5 |
| Leveled, ratio 4 | 11.8 | 1.37 | 1.56; 5.9 |
| Tiered (universal): 10 runs, 25% extra space | 7.7 | 2.23 | 1.07; 9.2 |
| The same with `incremental` | 7.3 | 2.23 | 2.02; 8.9 |
| Values from 128 bytes in blob files, collected at 30% garbage | 8.1 | 1.53 | 1.77; 17.8 |

With [our reader](table-reader.md). The last four rows compact level 0 at 12 files, or at the base level's size:

| Leveled | Write amplification | Disk use | Reads for a get; a scan |
|---|---|---|---|
| **Ratio 10, base level of up to 4 batches** | 14.4 | 1.17 | 1.03; 3.5 |
| Ratio 5, 4 batches | 11.4 | 1.31 | 1.06; 6.1 |
| Ratio 10, 40 batches | 11.1 | 1.29 | 1.07; 6.6 |
| Ratio 6, 40 batches | 10.5 | 1.34 | 1.04; 5.2 |
| Ratio 4, 40 batches | 10.7 | 1.49 | 1.04; 5.9 |

## Decision

Leveled compaction with ratio 10 stays. It alone meets three of the four goals, and **it misses the goal for writes**. On the slice, compaction takes about a
tenth of a storage node's CPU time, and cold reads several times that.

- Tiered compaction rewrites the whole node at once, which needs 400 GB of free space. I had expected `incremental` to bound that; the peak did not change.
- With separate values, each row of a scan is a read of its own. That would suit values of many kilobytes, which were not measured.
- I had expected range filters to make a large level 0 free for scans. It is not, probably because those filters exceed their share of the memory.

Tiered compaction was not measured with range filters, which would not change its disk use. [Direct and buffered reads](cold-reads.md) are compared elsewhere.
