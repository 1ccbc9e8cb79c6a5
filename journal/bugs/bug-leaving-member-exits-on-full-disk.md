# A storage node exited if its disk was full when it left its team

- **Found by:** a model that tested the core, with `ENOSPC` injected at the engine's MANIFEST (3 of 3).
- **Symptom:** The node exited with code 1. No data was lost.
- **Cause:** A leaving member persists its last batch. Only the path of a current member reopened an engine that had stopped for lack of space.
- **Fix:** Both paths reopen it.
- **Test:** `StorageRepair.NoFreeByteCountEndsAProcessThatLeavesItsTeam` fails without it, with RocksDB.
- **Cost:** None. As after a restart, the copy then ends at its last durable version.
