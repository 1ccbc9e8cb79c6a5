# RocksDB's write path, compaction and reads

## Problem

`tenant-mix` writes about 0.55 rows for each transaction, on three replicas. Untuned RocksDB takes 7 µs for a write with
its compaction, which alone would be 11 of the 15 µs that a transaction may cost. The goal was 1.5 µs for a row.
**It is missed: the result is 2.9-3.1 µs.**

All figures are CPU time from `build/bin/engine_benchmark`: 2 million incompressible rows (800 MB), uniform batches of
125,000 rows, a 100 MiB block cache. The 32-core virtual machine had a load average of 22-53, and equal configurations
differed by up to 10% in writes and 60% in cached reads. Options are single runs, so only large differences count.

Debian's `librocksdb.a` is built with assertions and sync points (`nm` lists `__assert_fail` 283 times, and
`SyncPoint::Data::Process` shows in profiles). I did not measure a release build.

## Ingestion instead of the memtable

The storage role already absorbs overwrites and sorts its batches, and needs each one durable. A memtable would copy and
sort them again, so a batch is written with `SstFileWriter` and ingested. I did not measure the memtable path. Universal
compaction would rewrite less, but RocksDB's history lists stale reads for it with ingested files until 9.0.

## Options

| Configuration | Write, µs a row | Get, cached / uncached | Scan of 12, cached / uncached |
|---|---|---|---|
| Level-0 trigger 8, LZ4 on the last level, 4 KiB blocks | 5.7 | 7.5 / 15 | 21 / 65 |
| Without LZ4 (the base of the next rows) | 4.3 | 7.4 / 20 | 35 / 77 |
| 256 KiB I/O buffers, no key order check | 4.0 | 10 / 20 | 39 / 107 |
| Restart interval 4 | 3.6 | 10 / 23 | 25 / 64 |
| Restart interval 4, 16 KiB blocks | 3.0 | 9.7 / 26 | 35 / 94 |
| Restart interval 4, 8 KiB blocks, unpartitioned index and filter | 2.9 | 6.5 / 15 | 28 / 93 |
| Chosen, three runs | 2.9-3.1 | 6.3-7.1 / 10-12 | 6.6-8.3 / 15-16 |

The last three options ran at a lower load than the first three, which probably explains the write gain of the restart
interval. Uncached reads exclude the two thread switches that a `would_block` answer causes.

- **LZ4** cost 1.4 µs a row for no gain on this data. `SstFileWriter` also applied it to every batch, because it takes
  the last level's compression. It is now used only on the last level, above 2 GB.
- **Pinning level 0's indexes** seemed to do nothing. RocksDB pins only files below 1.5 times `write_buffer_size`, which
  I had set to 64 KiB because the memtable is unused.
- **Unpartitioned indexes** are fastest, but need about 0.6% of the data in memory. Ingested files have them, and are
  pinned; compaction writes partitioned ones.
- **Reads from the page cache.** With `kBlockCacheTier`, 92% of uniform gets and 98% of scans failed and were repeated on
  another thread. Reading with `RWF_NOWAIT` cuts that below 0.1% while the files are in the page cache.
- **The level-0 trigger** trades rewrites against reads, so it is computed for each batch from the reads since the last
  one. The cost of lazy compaction is space: the files peaked at 1.9-2.7 times the live data, against 1.4 at trigger 8.
  The scan figures of the chosen row depend on how many level-0 files the last batch left.
- **Small batches.** An idle node writes a version marker every 10 s, and a few such files would start a compaction of the
  base level. They are merged within level 0 instead.

## Tombstones

| Read of a queue's head | After 1,000 dequeues | After 10 million |
|---|---|---|
| One tombstone for each key | 300 µs | 22,650 µs |
| Runs of 64 or more adjacent clears as range tombstones | 2.8-3.0 µs | 2.8-7.2 µs |

Compaction had removed most of the 10 million tombstones; the last batch's 100,000 alone took that long, at 0.23 µs each.

RocksDB 7.8 gives a range tombstone no weight in its compaction scores, so a cleared shard would stay on disk. My first
remedy, `SuggestCompactRange`, worked but broke replay (see `bugs-log.md`); the engine now calls `CompactFiles`.

## Compaction bursts

In two runs of `benchmarks/recovery_time.py`, every sync on the machine took 130-600 ms for about a second, while six
storage nodes on the same disk each wrote 380 MB. Compaction output is now limited to 100 MiB/s, and the limit doubles for
each batch of backlog. Other work shared the disk, so I could not measure the effect, nor prove the cause. The figures
above predate the limit.

## A range tombstone with sequence number 0

**Symptom.** `RocksDbOnDisk.UncachedReadsFailOrMatchAndCheckpointsOpen` aborted in 1 of 200 runs, on the assertion at
`compaction_outputs.cc:585`. Debian builds RocksDB with assertions.

**Root cause.** An ingested file that overlaps no row gets sequence number 0. A compaction above the last level that begins its output
with such a file's range tombstone fails that assertion. Thread timing decided whether the tombstone met such a compaction. A storage node
could not, because each of its batches overwrites the version marker, but the engine's contract did not require that.

**Fix.** The engine ends every file with one reserved key. A snapshot during the ingestion also forces a sequence number, but the compaction
that the ingestion starts might then keep the rows of a large clear.

**Test.** `RocksDbCompaction.ClearBetweenTwoRowsCanBeCompacted` aborts without the fix. Three earlier versions of it did not, because the
tombstone went straight to the last level.
