# Reads of data larger than memory

With 1.9 GB on a node of 256 MiB, storage took most of the servers' CPU time. A cold get looked its key up twice on the event loop and once more on a thread,
and its block went through the page cache.

All figures are from a 32-core virtual machine at a load average of 75-120. Counts are reliable there. CPU times are inflated, so only runs made at the same
time are compared, and each comparison is a single run.

## How to read a block

`fio`, 8 KiB at random offsets, eight at a time, in a memory cgroup of 150 MiB:

| Method | CPU µs for each read |
|---|---|
| Threads, buffered; direct | 76; 68 |
| `io_uring`, buffered; direct | 36; 20 |
| Linux AIO, direct | 17 |
| The same with one at a time; with 64 | 55; 12 |

| Option | Verdict |
|---|---|
| More threads | Rejected: the hand-off is the cost. |
| Our own reader of RocksDB's tables | Not built. It would need one lookup, but would duplicate tombstones, merges and versions. |
| `io_uring` | No cheaper than AIO, and containers often forbid it. |
| Record the missed blocks, read them with AIO, and repeat the lookup | Chosen. |

I had assumed that a read with `RWF_NOWAIT` starts no I/O. Recent kernels do start it, so `cachestat` comes first. Where a kernel has that behavior and a container
refuses `cachestat`, each missed block is read twice.

## Results

One storage node with `--memory 256MiB` in a cgroup of 320 MiB, 6 million keys (1.9 GB), one replica. Each cell is before and after, for each transaction.

| Change | Workload | CPU µs | Device reads | kB for each device read |
|---|---|---|---|---|
| Direct reads and the larger cache, on the same new tables | `point-read`, closed loop | 54; 39 | 0.39; 0.39 | 11.2; 8.5 |
| | `tenant-mix`, closed loop | 196; 117 | 0.71; 0.79 | 10.3; 8.8 |
| Also compact indexes, no last-level filters and sampled compression | `tenant-mix`, 5,000/s offered | 264; 168 | 0.82; 0.76 | 13.2; 11.4, compaction included |

The three changes of the last row were not measured apart. With all tables in the page cache, `tenant-mix` took 56 µs. The repeated lookup costs as much as the first,
each 21% of a profile of `point-read`, so a reader of our own is the next gain.

The node made 9,800 device reads a second, and `fio` 26,000 in another minute. Lookups now run on the event loop alone, so one core bounds cold gets.
**The goal of 70% of `fio` is missed.**

With 932 uncached tables, the first read after a start came after 0.5 s instead of 1.0 s, twice each. Loading 20 GB did not finish on this machine, so no real node
was measured at 100 times its memory.

## Compaction

`engine_benchmark --benchmark_filter=overwrite_scale_model/100/`, data of 100 batches:

| Configuration | Write amplification | Peak disk use for each live byte | CPU s |
|---|---|---|---|
| Leveled, size ratio 10 (kept) | 8.5 | 1.41 | 39 |
| Leveled, ratio 5 | 7.8 | 1.47 | 35 |
| Leveled, ratio 3.5 | 7.7 | 1.64 | 35 |
| Universal, 50% extra space | 9.2 | 2.46 | 36 |
| Blob files from 128 bytes | 3.7 | 2.45 | 54 |

Disk use is sampled between compactions. A lower ratio saves little, and on large nodes adds levels and filters, which every cold read pays for.
The other two exceed the goal of 1.5 for space. Neither was tuned.
The model with 1,000 batches, 100 times the memory, did not finish in 20 minutes, so the goals at that size are unmeasured.

[table-reader.md](table-reader.md) and [table-layouts.md](table-layouts.md) continue this.
