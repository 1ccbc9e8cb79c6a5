# `recover` listed only the losses that a running node could prove

- **Found by:** models that tested and read the forecast of losses.
- **Symptom:** The command dropped acknowledged commits, listed nothing and exited 0 in two cases. With `--without-logs`, the only node that
  knew of them was paused. An old log lacked one batch, which storage nodes had applied but did not know to be committed. With two log groups, the last
  report of a dead storage node also ended the recovery below the other group's versions, without a listing.
- **Cause:** The forecast took the absence of a higher committed version as proof that there was none.
- **Fix:** Only a log that has not restarted bounds the acknowledged versions. If a group has no log, or ends below a version that a storage node has
  applied, the forecast lists "any commits after version V" as a loss, unless that bound rules them out. For a group with a running log, some node must have seen a version after V.
- **Rejected:** Keeping the applied batch. If it was never acknowledged and reached only some teams, a recovery from current logs would serve half
  of a transaction. Requiring an id whenever no log is continuous: after a power loss with one lost disk, the command of 0.2.0 must keep working.
- **Tests:** `LossForecastOfOneGroup.Lists*`, `LossForecastOfTwoGroups.*` and `test_lost_logs_and_lost_team_each_need_their_own_option`.
  That test and `LossForecast.IsEmptyIfStorageHasAllCommits` (now `ListsNoRangeIfStorageHasAllCommits`) expected no listing without proof. They now accept the listed loss and keep their data checks.
- **Cost:** `--without-logs` usually takes two runs, and clients must then reopen the database. Two fields in the forecast.
- **Limit:** If every group has a running log and no running node has seen a later version, old disks cannot be told from current ones. The command
  prints the last kept version, and `--accept-data-loss` alone accepts the loss of later commits. It is [still open](bug-equally-old-disks-need-no-loss-id.md).
