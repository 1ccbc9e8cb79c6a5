# The engine's CPU time and device time in the disk mix

## Problem

At 20,000 transactions/s a storage node spent 10% of its CPU time in the engine's gets, 7% in its scans, 9% in `io_submit`, and 15% in batches, compactions and deletions.
A get with warm CPU caches takes 3.5 µs, but in the node it took about 20 on a loaded machine: nearly every cache line that it touches is a miss.

A trace of the block layer showed a second limit. The virtual disk has one queue, and was busy for 87% of the time on a loaded machine. Beside 13,000 reads/s it served 94 MB/s of table writes and 100 discards/s.

## One search for all upper runs

The node has 10 to 18 runs. A read searched the slices and sections of each, at about 50 prefetched cache lines for a run, and a get searched its run again after the device read.

- `SectionMap` divides the keys at the section bounds of all upper runs. One search gives each run's index, so a run costs a get three cache lines, and a scan no cursor.
- A get remembers the block that it has missed.
- A seek reports whether it has passed a truncated key, so a key list is not searched backward.

Shares of storage's samples on a loaded machine. Applying mutations, which did not change, had 3.7% and 3.8%.

| Attempt | Before | After |
|---|---|---|
| A get's first; its second | 6.5%; 4.3% | 4.2%; 2.3% |
| A scan's first; its second | 5.6%; 4.0% | 3.0%; 4.4% |

On an idle machine at 30,000/s, three alternating runs gave storage 77, 76 and 79 µs for each transaction, against 78, 79 and 83. The p99 did not change.

The map omits the base and the middle run. With them it would take 70 MB at 400 GB (computed), and each compaction would rebuild it.

## Larger requests

Most CPU time of a table's write or direct read was fixed: the exit from the virtual machine, the sleep and the wake-up. A C program wrote and read 10 MiB; medians of 9 runs on a loaded machine, in ms of CPU time:

| Request | Buffered write | Direct write | Direct read |
|---|---|---|---|
| 256 KiB | 13.2 | 11.0 | 3.3 |
| 512 KiB | 8.6, after `fallocate` | 6.3 | 2.1 |
| 1 MiB | 7.6 | 3.6 | 1.4 |

Tables are now written in units of 512 KiB, and a compaction reads a whole section of the base at once. A write of 1 MiB would delay a log's sync for 8 ms on a disk of 125 MB/s.

## Overwriting obsolete tables

The logs reuse their segments [because of discards](write-tail.md#what-stalled), but tables were still created and deleted. The same kind of program, with 25 files of 10 MiB on a loaded machine:

| | New file | Overwritten file |
|---|---|---|
| Writeback of 512 KiB: p10; p50; p90 (ms) | 0.51; 1.39; 5.1 | 0.29; 0.41; 1.1 |
| Truncation by 2 MiB: p10; p50; p90 (ms) | 0.92; 4.0; 8.0 | None |
| CPU time for the file (ms) | 10.0, and 0.6 for the deletion | 6.2 |

A new table now takes the file of an obsolete one. The difficulty was the space bound of 1.5:

| Limit of the spare tables | Result |
|---|---|
| With the unused parts of tables, a sixth of the runs | The test with large values reached 1.507. |
| That, and newer runs beyond an eighth of the base count as unused | 6 reuses and 94 deletions in the mix. I had assumed that few parts are unused, but they stay near their limit: a table of changes lasts until its least changed partition is merged. |
| 1/32 of the runs, which the unused parts give up | 59 reuses and 49 deletions; the test reached 1.512. |
| **That, and never above 1.4 times the base** | The test passes. |

The reuse and the larger requests were not timed alone on an idle machine. With both, compactions took 6% of storage there at 30,000/s, and batches 3%.

## Second rounds of device reads

A load that needs a second round waits for another turn of the event loop. Counted on a loaded machine at 12,000/s, 16% of the missed scans needed one. The first read of an upper run had no read-ahead,
even if the range ended in the next block. Now it has, and a later count, after a longer warm-up, gave 3%. Of the gets 2.5% need a second round, mostly for the index of a new run.

## The tail

A temporary build recorded turns above 3 ms, disk jobs, and one load in 16. An idle machine, one run of 12 s for each rate; each cell has p50, p99 and the maximum in ms.

| | 30,000/s, on 3.7 of the 4 cores | 40,000/s, on 3.9 |
|---|---|---|
| Device read | 0.6; 4; 12 | 1.1; 5; 44 |
| Log write | 0.7; 3; 21 | 0.9; 4; 48 |
| Table sync | 1.4; 5; 5 | 2.1; 6; 8 |
| Truncation | 1.2; 4; 4 | 1.5; 5; 5 |
| Whole load | 1.1; 8; 20 | 2.1; 43; 84 |
| Wait for the read version, maximum | 2 | 1 |
| Storage turns above 3 ms | 558 | 1,616 |

I had expected the device to make the tail, but it stalled only once in each run. The tail is the wait for a core: around the slowest loads, turns took 6 to 13 ms with half of that on the CPU.
Eight of the eleven worst stalls overlapped a batch of the engine, although some node wrote a batch for only 15 to 28% of the time. A turn can finish at most 64 loads, which arrive in 8 ms at 40,000/s.

Two changes were built for this, but not kept: [neither gained](disk-mix-at-20-ms.md#rejected) on idle hardware.

- **A slower batch.** The write rate rises once unpersisted changes take half of their limit, and a full read window alone takes 57%. So a busy small node hardly paces its batches. The change spread a batch over half of its interval, for at most 1 s.
- **128 concurrent loads.** It doubles their memory, and the queue that one tenant's flood can build in the device.

## Rejected

| Option | Reason |
|---|---|
| Direct writes of tables | They save a tenth of a compaction. But compactions fill the page cache, and the benchmark alone, which evicts it, would not miss that. |
| Prefetching a block before its checksum | 2,184 cycles against 2,080 after a direct read, and 520 with a warm cache. The memory bandwidth of one core is the limit. |
| A tighter merge loop | In `engine_benchmark` the merger and the builder have under 10% of the samples. Copies, page allocation and checksums dominate. |
| Merging the base at a third of changes, not a quarter | Not built. It would lower the write amplification from 5.8 to about 5, but a scan's reads would reach their limit of 2.5. |
| Skipping the blocks of hidden rows in a scan's first attempt | Not built. Counted in the mix, a missed scan takes 1.87 device reads and a get 1.04, and gets make 72% of all reads. |
| Blocks of 2 KiB | Not built. They would save about 2% of storage, and their index would take a tenth of the caches' memory. |
| `SCHED_IDLE` for compactions | Not built. An unprivileged thread cannot leave that class, so a busy node would starve a compaction that a batch waits for. |
