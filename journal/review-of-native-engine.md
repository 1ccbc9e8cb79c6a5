# Review of the native engine

A model that did not write the engine tested commit 155e4131 with `--storage-engine native` on real processes, before it became the default.

## Method

Three clusters had three storage nodes of 256 MiB each. Six writers changed 50 to 75 MB of rows with sets, clears, range clears and atomic operations, at about
8 MB/s. Readers compared each get, scan and watch with a multi-version model of the acknowledged commits. The page cache was evicted every 1.5 s on average.
After each fault the test required `fully replicated` within 90 s, and then a successful `cirruskv verify` within four attempts.

| Faults | Count | Promise | Result |
|---|---|---|---|
| A write of a table or of a manifest is cut short, and the process is killed; on one node and on all three | 4 | Acknowledged commits survive | Kept |
| `SIGKILL` after a sync, or at any time; up to all processes | 4 | The same | Kept |
| A sync fails with `EIO`; on one node and on all three | 2 | A failed sync ends the process | Each exited with the file's name, and restarted whole |
| Writes fail with `ENOSPC`; an ext4 file system is filled for 20 s, with kills meanwhile | 2; 4 | No node exits, and reads work | Kept. Commits that grow the data failed with `disk_full`. |
| 3% of the blocking and page cache reads fail or have a flipped bit; 10% of the table writes have one | 4; 2 | No wrong answer | Kept; 29 copies were reported as damaged, and recovered |
| A table has a flipped bit, or is truncated, deleted or replaced by another; on running and stopped nodes, up to all three | 12 | A damaged disk catches up first | Kept. With all three damaged, they combined their readable ranges in 10 s. |
| One or both manifests have a flipped bit, or both are deleted | 6 | The same | Kept |

**No answer was wrong** in 700,000 gets and scans and 2,300 watches, and no process exited unexpectedly. Eleven replies came after the model had discarded their version, and were
not compared. The peak resident size was 209 MiB.

A further run of 120 s shut down the file systems of eight nodes, which discards unsynced writes: 17 power losses, among kills, pauses, partitions, I/O errors and damaged files.
Every acknowledged increment was applied once.

## Not covered

- The data was smaller than the memory and had at most 20 tables, so there was no middle run and no compression.
- Read faults did not reach asynchronous direct reads; only damage to the files did.
- Compaction can replace a damaged table before anything reads the damage, so some of those faults had no effect. 17 copies were reported as damaged in the 17 file faults of one cluster.

## Finding

After a bulk load, a node of 256 MiB stayed at its memory ceiling with a row table of 17 MiB, so 75% of its reads reached the engine. The engine is probably not the cause: we infer that
the rows that survive an eviction keep the allocator's pages resident.
