# After a restore, a log node deleted a retired log that storage needed

- **Found by:** a model that tested restores.
- **Symptom:** Storage and one log node had snapshots from just after a recovery, and the other nodes from 6 s later. After the restore, that log node deleted
  the previous generation's log, the only file with an acknowledged commit, before any command (3 of 3). The open case of
  [an earlier bug](bug-restored-logs-deleted-as-retired.md), in which all log nodes had been replaced, had the same cause.
- **Cause:** The node trusted a retirement that preceded its own start. It rested on reports from storage, which the restore had undone.
- **Fix:** A reopened log that no view has listed since the restart stays until a member of each team reports a complete copy that is durable at the begin of
  the oldest listed generation (`retirement_check.cpp`). A forced recovery quarantines it, as before. The request is the existing `node.describe`, so no format changes.
- **Rejected:** Keeping such logs while a team is suspended. A recovery from a running log suspends no team until storage reports, which can follow the deletion.
- **Tests:** The three of `RestoreAfterRetirement.*` fail without the fix. One of them replaces the expected failure `ReplacedLogNodesDeleteTheirLogs*`.
  `LogDamage.LogWithoutManifestServesItsFramesUntilItRetires` now sends the restarted node a view before the retirement, because its fixture has no storage.
  A recovery now [reads such logs](bug-staggered-restore-drops-logged-commits.md) if their nodes run.
- **Cost:** A returning log node asks at least one member of each team before it deletes a retired log. While a whole team is down, it keeps that log and asks every second.
  A salvage in that time quarantines the log.

## A recruitment without space skipped the check

- **Symptom:** Storage was restored, and a recovery needed a log node with a full disk and no ballast. That node deleted its retired log, after which no file
  had an acknowledged commit (2 of 2 on real processes).
- **Cause:** A recruitment that waited for space accepted all retirements, so that [the recovery would end](bug-full-disk-keeps-retired-log.md) while storage was down.
- **Fix:** That exception is gone. Running members answer the check during a recovery, which then still ends by itself. The node reports a recruitment that waits
  for space, and the first team that has not confirmed (fields 94 and 95 of `NodeReport`). The controller ends the attempt once another placement exists, and otherwise
  names the node, the team and the remedies in `status`. It also remembers the lack of space, because a log on a slow disk would start recoveries to move back.
- **Tests:** `FullRestoredDisk.RecruitmentKeepsTheRestoredLogs`, formerly an expected failure, and the four of `UnconfirmedLogOnFullDisk.*` fail without the fix.
  The latter replace `RetiredLogOnFullDisk.IsDeletedForARecoveryWhileStorageIsDown`, which demanded the deletion. On real processes the log stayed, and the recovery
  ended within 2 s of freed space, an added log node or the start of the team (5 of 5).
- **Cost:** If the recovery needs such a node while a whole team is down or restored, all transactions wait for one of those remedies. The check needs the metadata,
  so if no log serves that, only space or another node helps. A controller of 7defc95 waits too, but reports only a recruit that does not answer.
