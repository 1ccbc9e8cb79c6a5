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
- **Cost:** A returning log node asks at least one member of each team before it deletes a retired log. While a whole team is down, it keeps that log and asks every second.
  A salvage in that time quarantines the log.

## Still open

A node whose recruitment waits for disk space, with its ballast used up, deletes its retired logs without the check, because
[the recovery would otherwise not end](bug-full-disk-keeps-retired-log.md). The node cannot tell a restore from storage nodes that are down.
`KnownIssueOfFullRestoredDisk.RecruitmentDeletesTheRestoredLogs` shows the loss, as an expected failure.
