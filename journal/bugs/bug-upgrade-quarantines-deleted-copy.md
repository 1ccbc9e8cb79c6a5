# An upgrade quarantines the rest of a copy that 0.2.0 was deleting (open)

- **Found by:** a model that tested upgrades (`upgrade_quarantines_deleted_copy`), in 2 of 2 runs.
- **Symptom:** a drained storage node of 0.2.0 gets SIGTERM while it deletes its copy, and restarts in this version. It logs
  `storage_quarantined: no manifest names storage/engine-...`, and `drain` waits until an operator deletes the quarantine. No row is lost.
  The deletion of 40 MB takes a few milliseconds. A SIGTERM 2 s later, or the same restart from this version, leaves no quarantine.
- **Cause:** 0.2.0 removes the manifests first, writes no disposable marker, and exits without finishing the deletion.
- **No fix was tried:** the remainder is an engine that cannot be opened and has no manifest, as is a damaged last copy
  (`UnexplainedFiles.DamagedEngineWithoutManifestsIsQuarantined`). Deleting one would delete the other. Without a manifest, its team is unknown,
  so a safe deletion would need a confirmation from every team.
- **Test:** `UpgradeKnownIssue.InterruptedDeletionOfThePreviousReleaseIsQuarantined`, which is expected to fail.
