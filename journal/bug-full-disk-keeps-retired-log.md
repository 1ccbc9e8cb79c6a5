# A full log disk kept its retired log, and the recovery never ended

- **Found by:** a model that retested b510925f, which caused it.
- **Symptom:** A recovery needed a log node with a full disk, no ballast and a retired log. It stayed in phase `recruit` if that disk was from an earlier
  generation, or if the recovery was forced (2 of 2 each).
- **Cause:** An old disk kept its retired logs until the next retirement, which needed this recovery. A forced recovery sent the node no view.
- **Fix:** [A check with storage](bug-restore-deletes-log-that-storage-needs.md) replaces both rules, and a recruitment that waits for space ends that check.
- **Tests:** `PartialRestore.SingleOldDiskWithoutSpaceDeletesItsRetiredLog` and `RetiredLogOnFullDisk.IsDeletedForAForcedRecovery` fail without the fix.
  `RetiredLogOnFullDisk.IsDeletedForARecoveryWhileStorageIsDown` covers the end of the check.
- **Cost:** A restored log on such a disk is deleted even if storage needs it, as it was before b510925f.
