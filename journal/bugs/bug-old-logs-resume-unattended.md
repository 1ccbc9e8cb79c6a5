# Old logs resumed after 30 s if the team that knew better was absent

- **Found by:** a model that tested the operator's tools on real processes.
- **Symptom:** all three logs returned on old disks after a power loss, and one team started late. Without any command, the cluster served again and lacked that team's acknowledged commits.
- **Cause:** the wait for one member of each team ended after `absent_team_wait`. A timer thus accepted a loss. A member with a damaged copy ended it too.
- **Fix:** the wait has no timeout, and the option is gone. A restarted member without an intact copy counts only once no teammate is absent. `status` names the members and `recover`, which resumes the other teams and leaves this one unchanged.
  The controller still resigns if no node of another zone has registered, or if the list of teams makes no progress, because the timeout no longer ends a wait that its own links cause.
- **Failed try:** waiting for every team stopped a repair after a power loss (`TransferOfASingleSurvivorFinishesAfterAPowerLoss`). The source of a swap that owns no shard is now exempt, because its last member may have joined the owner.
- **Failed try:** requiring a member with a committed version blocked a new cluster after a power loss, because no copy was durable yet. `SimulatedCluster.AcknowledgedDataSurvivesPowerLossOfAllNodes` showed that.
- **Failed try:** then counting every member without damage. A second model ended the wait with one that lacked its `storage` directory, or its role.
- **Tests:** `AbsentTeam.*` and `RestartedLogs.AbsentTeamBlocksTheRecoveryUntilAMemberReturns`. The latter replaces a test that required the timeout.
- **Cost:** if a whole team is down when all logs of a group restart, all tenants wait for a member or an operator. Before, the other teams served after 30 s.
- **Later:** one member sufficed, which was [a bug of its own](bug-old-member-ends-team-wait.md).
