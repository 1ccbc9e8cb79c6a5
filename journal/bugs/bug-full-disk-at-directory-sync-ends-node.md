# `ENOSPC` at the sync of a directory ended the node

**Found by** a model that compared the documented limits with the promise that no node exits.

**Symptom.** With a shim that fails the syncs of directories with `ENOSPC`, all three nodes exited. No real file system was made to do that.

**Cause.** The error counted as `io_error` on purpose, because entries cannot be written again as data can. But the exit protected nothing: the
restarted process syncs the same entries, and trusts the result. The engine's own sync before a rename also lost the cause of its error.

**Fix.** Both report a full disk, so the job waits and runs again, or the engine is reopened. Every other error stays fatal. Three jobs needed
a change: the coordinator's first read now waits for space, and the two kinds of quarantine recognize a rename that an earlier attempt has made.

**Tests.** `SystemCalls.DirectorySyncReportsALackOfSpace`, `RocksDbErrors.DirectorySyncWithoutSpaceStopsOnlyTheEngine`,
`FullRocksDbDisk.LackOfSpaceAtADirectorySyncEndsNoNode` and `LogDamage.QuarantineWaitsForSpaceToSyncItsDirectory`. On real processes, all such syncs
failed for 20 s, and a fifth of them during five restarts. No node exited, and all 1,897 acknowledged commits were read back.

**Cost.** Commits wait at the end of a log segment, and no log is trimmed, until the sync succeeds.
