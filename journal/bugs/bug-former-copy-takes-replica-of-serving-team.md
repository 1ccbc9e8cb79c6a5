# A former copy left a serving team with one replica

- **Found by:** a model that retested the use of [former copies](bug-quarantined-former-copy-unusable.md), in 4 of 4 runs.
- **Symptom:** A team runs on two of three members. `recover` took one of them to seed another team. One more lost disk then cost the first team its later commits.
- **Cause:** One other copy sufficed to release the node's open copy.
- **Fix:** With current logs, the team must keep `replica_count - 1` current copies. Otherwise `recover` names the node and the remedy.
- **Test:** `FormerCopyChoice.LeavesAServingTeamAtMostOneReplicaShort` fails without the fix. On real processes, `recover` offers the copy only after nodes were added, and the
  loss of the teammate then costs no commit (one run).
- **Cost:** The operator may have to add a node before the former copy is usable.
- **Limits:** After a loss of logs, one other copy still suffices, because no team can gain a replica before the salvage.
