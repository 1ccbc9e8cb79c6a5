# `drain` approves the wipe of a node that died just after it quarantined a last copy

- **Found by** a model that tested the fix for [data of a dropped role](bug-drain-approves-data-of-dropped-role.md), on real processes.
- **Symptom.** A log node missed a restore, returned, and was killed within 2 s. `drain` exited 0, although only its quarantine directory had a later
  acknowledged commit.
- **Cause.** `record_unused_data` replaces a live node's entry in `unused_data_holders` by what its report says. No report described a log with lost commits,
  and the count of quarantine directories came from a scan every 2 s. A drained storage node had the same gap between the end of its stranded state and
  the next scan, which could also precede the rename.
- **Fix.** The report has the new field `may_hold_lost_commits`. It is set while a log or copy may hold lost commits, while its quarantine runs, and while a
  node with a log or copy has no view of the controller. `ResourceMonitor` keeps it set until a scan that began after all of that has finished. An earlier
  scan alone would only have shortened the gap.
- **Tests.** In `DrainAfterRestore`, `NewerLogThatFailsJustAfterItsQuarantineBlocksIt`, `NewerLogRemainsADataHolderDuringItsQuarantine` and
  `DrainedNewerCopyRemainsADataHolderDuringItsQuarantine` fail without the fix. `RestartedLogWithoutLostCommitsDoesNotBlockIt` limits its scope.
  On real processes, `drain` now waits (2 of 2).
- **Cost.** One wire field. Once any recovery may have lost commits, the restart of a node with a log or copy can cause two more register writes. If the node
  dies in its first heartbeats, its drain waits until it is started again. A node of 0.2.0 does not report the field.
