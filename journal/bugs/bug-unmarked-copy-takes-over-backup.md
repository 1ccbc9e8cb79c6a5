# A copy of the disks without a mark took over the backup

- **Found by:** a model that read the fix for marked copies.
- **Symptom:** A cluster that started from snapshots without `mark-restored` appended its own history to the original's URL.
- **Cause:** A manifest with versions that the cluster lacks counted as a gap, which is right only after a lossy recovery.
- **Fix:** A manager that reads such a manifest waits until the chain has been silent for 20 s. If it advances four times instead, that manager suspends the backup.
- **Test:** `BackupOwnership.ACopyWithoutAMarkLeavesTheChainToTheOriginal`.
- **Cost:** After a recovery that has lost backed-up commits, the next snapshot begins 20 s later. The suspension is not stored, so an unmarked copy whose manager starts while the original is silent still takes over; the original then reports its own suspension.
