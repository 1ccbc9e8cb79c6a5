# A reader of our own for RocksDB's tables

## Problem

On the slice, RocksDB's gets and iterators took 31% of a storage node's CPU time. Debian builds RocksDB with assertions, each lookup ran twice (before and after
its direct read), and a scan loaded a block of every sorted run. Separately, the first scan after 5 million scattered deletions took 2.9 to 7.8 s.

Unless stated otherwise, figures come from a 32-core virtual machine at a load average of 50 to 120. The compared builds ran at the same time, once each.

## Options

| Option | Verdict |
|---|---|
| RocksDB's prefix Bloom filters | Not built. Keys have no fixed prefix, and many scans end at a row limit. |
| Build key summaries by reading each new table | Not built. It needs no format change, but reads a tenth of the data at each start. |
| Filters as table properties, and a reader that uses them | Chosen. RocksDB keeps the properties of each open table in memory, so it may now open only 10. |

The reader is small because it supports only what the engine writes: no snapshots, no memtable, one checksum and one codec.

| `engine_benchmark`, µs | RocksDB | Ours |
|---|---|---|
| Get, cached; from a file | 7.9; 30 | 4.8; 20 |
| Scan of 12 rows, cached; from files | 32; 118 | 20; 87 |
| Scan among 10 range tombstones; among 100,000 | 24; 26 | 22; **44** |
| Write one row | 6.8 | 6.8 |

A scan seeks from the top of its run after each range tombstone, which explains the one loss. The files were in tmpfs, which refuses `RWF_NOWAIT`, so
each file read includes a failed attempt.

**Prefix length.** The first range filter kept 3 bytes beyond the prefix that a key shares with its neighbors. In the scale model a scan still made 4.8 reads,
against RocksDB's 4.5: a key that is alone in its tenant stood for the whole tenant. With 24 bytes it makes 3.5. Random keys fall back to 3.

## The row cache

A standalone model of one slice node (point reads only, 150,000 rows, steady state) gave these miss rates:

| Policy, simulated | Miss rate |
|---|---|
| CLOCK; the same with twice the memory | 0.39; 0.31 |
| Evict rows that were read at most once, and age the others only when that frees little | 0.30 |
| Also a history of evicted keys | 0.28 |

A real node gained far less. It had `--memory 256MiB` in a cgroup of 320 MiB, 5 million keys and one replica, under `tenant-mix` at 4,000/s. Each cell is for one
transaction, over the last three of four intervals of 100 s:

| Build, cumulative | Engine reads | Device reads of the event loop | Its CPU µs |
|---|---|---|---|
| 67671d2 | 0.83 | 0.95-0.96 | 178-188 |
| The eviction policy | 0.80 | 0.92-0.93 | 174-188 |
| The reader, and a block cache of 2% instead of 8% | 0.81 | 0.82-0.83 | 146-152 |
| `MissHistory` | 0.77 | 0.79 | 149-157 |

The third row also includes other commits of the same hour. On the slice, the second and third step together cut device reads from 0.82 to 0.63 for each transaction.

Two things explain the small gain. The model ran for hours, while in minutes most misses are first reads of their key. And the row table held only 71 to 121 MB,
against 104 to 110 MB before: the resident size limits it, and evicting rows frees few whole pages. Long-lived rows probably make that worse. An
allocator that can move rows is the next gain; it was not built.

Prefetching in the block search, `O_NOATIME`, and one buffered load in 256 instead of 64 were not measured apart.

## Scans over deleted rows

The first scan must visit each deleted row once, because a blind deletion does not reveal whether it leaves a range empty. So the work was to cut the cost of a row.
In a profile, the event loop spent two thirds of its time caching the stored value of each deleted row: `row_table_benchmark` took 0.48-0.72 µs for a
row with that pass, and 0.16-0.25 µs without. Such a load now becomes one empty span. The reader passes a stored entry in 0.1 µs.

The scan after 5 million deletions took 5.0 s before, at a load average of 55, and 2.7 to 3.1 s after, at about 120.
A second run at a load average of 80 took 2.8 to 3.7 s, against a limit of 5 s. Loading and merging still alternate; overlapping them is the next gain.

## Large nodes

A node with 11 GB of 1,000-byte values and `--memory 256MiB` made 1.07-1.08 device reads for a get and 3.1-4.0 for a scan of 16 rows, in two runs. Both figures include
the compaction that followed the load. The node of 40 GB wrote 30 bytes for each overwritten byte in the 90 s after its load, probably for the same reason.
Its read figures were lost: the machine lacked `fio`, and I had kept only the end of the output.
