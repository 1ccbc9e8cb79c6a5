# A wiped log node kept `force-coordinators` from returning to the snapshots

- **Found by:** a model that retested the fix of `bug-running-log-node-deletes-restored-logs.md` (2 of 2).
- **Symptom:** One log node ran while the others were restored from snapshots, and was then wiped. `status` advised `force-coordinators`, which exited 0 and kept
  the later state, whose logs no longer existed. Only a second restore kept the snapshots' commits.
- **Cause:** The command skips a state if all its log nodes deny their logs. A wiped node has another id, and denied nothing.
- **Fix:** Another id at the log's address is a denial, if most coordinators that answer have last seen an earlier generation, and most logs of that one exist.
- **First version:** It required old disks on a majority of the later log group and of the later coordinators. A model that retested restores replaced log nodes
  after the snapshots, and neither majority had been restored.
- **Rejected:** Counting every wiped node. After a mere loss of log disks, storage has the later generation's commits. `recover --without-logs` keeps them,
  and an earlier state would abandon them. Counting a stopped node is unsafe too, because it may return with acknowledged commits.
- **Tests:** `PartialRestore.ForcedChangeReturnsToTheSnapshotsIfTheRunningLogNodeWasWiped` fails without the fix, and
  `PartialRestore.ForcedChangeReturnsToTheSnapshotsOnceTheLaterLogNodesAreWiped` with the first version.
  `PartialRestore.ForcedChangeKeepsTheLaterStateBesideAWipedLogIfOnlyLogsWereRestored` fails if the coordinators' disks are ignored.
  On nine processes, 0 of 50 commits were readable without the fix, and all 50 with it (one run each).
- **Cost:** None measured. The recovery then has two restarted logs and an empty disk, so it needs `recover --accept-data-loss` as well.
- **Limits:** The command does not read the storage nodes. If they were left out of such a restore, it still returns to the snapshots, as it does when all logs are restored.
