# A full log disk kept its retired log, and the recovery never ended

- **Found by:** a model that retested b510925f, which caused it.
- **Symptom:** A recovery needed a log node with a full disk, no ballast and a retired log. It stayed in phase `recruit` if that disk was from an earlier
  generation, or if the recovery was forced (2 of 2 each).
- **Cause:** An old disk kept its retired logs until the next retirement, which needed this recovery. A forced recovery sent the node no view.
- **Fix:** [A check with storage](bug-restore-deletes-log-that-storage-needs.md) replaces both rules. Running storage nodes answer it during the recovery.
- **Tests:** `PartialRestore.SingleOldDiskWithoutSpaceDeletesItsRetiredLog` and `RetiredLogOnFullDisk.IsDeletedForAForcedRecovery` fail without the fix.
- **Cost:** While a whole team is down or restored, the recovery [waits for an operator](bug-restore-deletes-log-that-storage-needs.md#a-recruitment-without-space-skipped-the-check).
