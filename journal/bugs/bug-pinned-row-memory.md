# Rows under a recent change were in no memory limit

- **Found by:** a model that tested the storage engine (`nested_clear_memory`, `read_during_clear_memory`).
- **Symptom:** clears inside a recently cleared range took a node with `--memory 256MiB` to 1,300 MiB, and reads of an earlier version to 985 MiB.
- **Cause:** both insert rows into the cleared gap. They inherit its version, so eviction refused them until the next batch. They are no
  change, so they neither started a batch nor paused the stream. Values read below a newer write, and cached absences inside a clear, stayed likewise.
- **Fix:** eviction removes an unwritten row whose two gaps imply it, and frees the persisted revisions of any row that must stay. The stream waits
  while eviction is behind. If complete sweeps leave the table overfull, the read window shrinks and a batch starts. The table also counts its copies
  of range bounds, of sampled and deleted keys, and of a batch's operands.
- **Test:** the `RowTableMemory` tests and `StorageMemory.RowsThatClearsPinStartABatch`; `tests/mutations/memory.toml` has their seeded bugs.
  `StorageMemory.UncommittedVersionsAboveTheLimitDoNotBlockTheStream` checks that the waits end. The scripts peak at 202 and 181 MiB.
- **Cost:** while pinned rows overfill the table, reads of older versions fail with `transaction_too_old`.
