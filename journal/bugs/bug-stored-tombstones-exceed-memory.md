# Stored range tombstones took a node far above its memory limit

- **Found by:** a model that retested the tombstone budget after an upgrade from 0.2.0.
- **Symptom:** a node that had written 300,000 range clears with `--memory 16GiB` peaked at 900 to 1,350 MiB when it restarted with 256 MiB.
  Under a container's limit, every start of every member of the team would be killed.
- **Cause:** the budget limits only new tombstones. RocksDB 7.8.3 reads a table's whole range-deletion block when it opens the table
  (`BlockBasedTable::ReadRangeDelBlock`), and so does the reader. Here one table had 225 MiB, so not even a compaction could remove them within the limit.
- **Fix:** beyond 15% of the memory, the engine opens tables without their tombstones (`TombstoneMask`). It streams those tombstones, writes the current value of
  each covered key on top, and compacts the masked tables, all before it serves. `docs/design/storage-engine.md` has the steps.
- **Test:** `TombstoneRemoval.EngineWithLessMemoryKeepsTheRowsButNotTheTombstones` fails without the mask. The other tests of that suite compare the rows with a map
  after random histories, power losses, read faults and a full disk. The simulator reaches the removal whenever it opens an engine without a cache.
- **Cost:** each opening reads the footer and the metaindex of each table once more. The removal delays that one start in proportion to the masked tables and
  the covered keys; it was not measured with more than 250 MB of tables. No format changes.
- **Remaining:** if the disk has no room for the removal, or it reads a damaged block, the engine opens with the remaining tombstones
  (`KnownIssue.RangeTombstonesExceedTheMemoryIfTheDiskHasNoRoomForTheirRemoval`). Refusing to open would keep a full node from freeing space.

Real processes on an overloaded machine, restarted with `--memory 256MiB`:

| Stored by | Peak before | Peak after |
|---|---|---|
| This version with 16 GiB: 300,000 clears with bounds of 510 bytes | 1,350 MiB | 108 MiB |
| 0.2.0 with 16 GiB: 800,000 short clears over 1.2 million rows; all rows compared | 521 MiB; first read after 1.5 s | 163 and 194 MiB; first read after 12 and 10 s |

| Rejected option | Reason |
|---|---|
| Keep tables masked while the node serves | An ingestion chooses its level by the entries that RocksDB sees (`AssignLevelAndSeqnoForIngestedFile`). Newer rows could land below a masked tombstone, which would delete them at the next opening. |
| Copy all rows into a new database | It needs time and space for all data, although tombstones are in the upper levels. |
| Patch the tables in place | A torn write would destroy a table, and checkpoints share the files. |
