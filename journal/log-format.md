# The log's disk format and write path

## Problem

A commit waits for one durable write on every log. After a restart the log must tell a torn write, which it may drop,
from damage, which must keep it out of recovery. A lagging reader needs one stream out of many, with bounded memory.

## Format (reasoned, not measured)

| Option | Assessment |
|---|---|
| One checksummed record for each commit batch | A power loss can keep a later record of a group and lose an earlier one. "Valid after invalid" would then report damage on all replicas at once. |
| One frame for each group, one checksum | Tells torn from damaged, but a reader must read and hash all streams. |
| One frame for each group, with a directory and one checksummed chunk for each stream | Chosen. |
| An in-memory index of every entry | Grows with the lag. Replaced by one index entry for each 256 KiB, with a stream mask. |

Frames are padded to 4 KiB so that a torn write cannot damage acknowledged bytes in a shared block. That costs about
2 KiB for each sync. The tag in each header depends on the log, the segment number and the offset, so a trimmed segment
is reused by renaming it, without writing zeros again.

Preallocating a full segment at recruitment would add to every recovery. Instead the first segment is not preallocated
at all, the log extends the active segment whenever no spare is ready, and spares grow from 1 MiB to 32 MiB.

## Durable write

`build/bin/log_benchmark`, ext4 on a virtio disk, 32-core virtual machine at a load average of 46. CPU time of the
writing thread for one frame, in three runs:

| Method | 4 KiB | 64 KiB |
|---|---|---|
| Append, `fdatasync` | 173, 147, 136 µs | 160, 171, 169 µs |
| Overwrite preallocated blocks, `fdatasync` | 75, 71, 94 µs | 89, 83, 111 µs |
| Overwrite with `O_DIRECT` and `RWF_DSYNC` (chosen) | 57, 46, 52 µs | 67, 61, 81 µs |

Preallocation alone halves the cost, and direct I/O alone saves another third. Its price is that lagging readers and
the recovery tail are read from the device instead of the page cache.

Everything else that the log does for a record (decode, frame, checksum, cache, encode for four subscribers) takes
2.4-2.9 µs for 1 KiB and 5.4-7.7 µs for 16 KiB, or 2.9-3.9 GB/s for large records. I had expected the four copies of
each payload to matter and planned shared buffers; at these figures they are not worth the complexity.

A profile of three real logs under `tenant-mix` at 40,000 commits/s (before direct I/O) showed 46% of their CPU in the
writing thread and 54% in the event loop, and 86% of the total in system calls. So a log's CPU follows the rate of
commit batches, not of bytes, and the remaining lever is that rate.

Not tried: submitting the write from the event loop with `io_submit`, which would save two thread switches. It can block
in the file system's journal, and a log with a hung disk must keep answering.

## Lagging readers

`LogReader.LaggingReaderCatchesUpAtFiveTimesTheIncomingRateWithBoundedLogMemory` puts a reader 100,000 batches and four
generations behind, with a 256 KiB cache. It reads the 25 s backlog in 95 ms of simulated time. The simulated world of
that test charges for disk and network but hardly for CPU, so this shows the absence of per-batch round trips, not a
real rate.

On real processes, with `tenant-mix` at 30,000 commits/s, I stopped a storage node for 20 s with `SIGSTOP` and polled
`cirruskv status` after `SIGCONT`. The node had caught up after 0.57 s, about 35 times the incoming rate, with 102 batches
from the log's disk. The log's resident memory went from 71 to at most 76 MB, and `cirruskv verify` was clean (one run).

## Rate of batches to subscribers

The first limit was 50,000 batches a second for each log. On a fleet of small machines, with 20-25 subscribers for each
log, that exceeded the 25,000 packets a second that a machine sustains. The limit is now 10,000, with at most 2.5 ms between
a subscriber's batches, because a read at a new version waits that long. The effect on a small cluster is not measured.

## Zeros in new segments

Zeros doubled a log's writes until its first trim, and whenever it retained more for a dead storage node. Direct writes with `RWF_DSYNC`,
500 of each kind in turn, on ext4 at a load average of 115, in two runs:

| New segment | 4 KiB: p50 (ms); CPU (µs) | 64 KiB: p50; CPU |
|---|---|---|
| Empty | 0.55, 0.83; 217, 332 | 1.04, 1.01; 355, 358 |
| `fallocate` (chosen) | 0.53, 0.64; 191, 252 | 0.77, 0.80; 263, 270 |
| Zeros | 0.44, 0.52; 149, 195 | 0.66, 0.66; 209, 225 |

The first comparison had left out `fallocate`. It costs 0.1 ms and 50 µs for each write, and only until the segment is reused. Zeros below
some byte rate would keep that 0.1 ms, for a second mechanism; that was not built. A disk with slow cache flushes may pay more for the
metadata, which was not measured.
