# After a staggered restore, a team that starts late loses commits from before every snapshot

- **Found by:** a model that tested the operator's tools (3 of 3 in each of two variants).
- **Symptom:** A cluster was restored from snapshots of different instants. All members of a team started after the first recovery: either 40 s late, or after a
  `recover --accept-data-loss` that listed no loss. Their copies were stranded. The only remedy was a loss id, which dropped a commit that running logs held.
- **Cause:** `find_oldest_needed_version` saw only registered copies, so nothing was reinstated. The new view then replaced the stored views that described the retired generation.
- **Failed attempt:** 647308ac reinstated every retired log that still existed if a team was absent, and f3e28dd2 also listed generations whose log nodes were absent. The scripts passed.
  A model that retested them found a loss without any restore. After a power loss, a log node returns with a retired log while the team is down, and then fails. The reinstatement has raised
  the successor's `begin_version` above current copies, which now wait for that log. Following the advice of `status` dropped 681 of 1,466 acknowledged commits. Both commits were reverted.
- **Fix:** Nothing is reinstated for an absent team. Each log's manifest describes its generation, and the log stays open until every team has a durable copy. The next
  [plan](../recovery-plan.md) reinstates it for a copy that has registered. Logs of disk format 2 lack that description.
- **Tests:** `StaggeredRestore.TeamThatStartsLateReadsTheRetiredLogs`, `RetiredLogThatStartsLateIsRead` and `RestoreWithLateNodes.LateCopiesRead*`.
