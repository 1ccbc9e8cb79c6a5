# A wiped log node keeps `force-coordinators` from returning to the snapshots

- **Found by:** a model that retested the fix of `bug-running-log-node-deletes-restored-logs.md` (2 of 2).
- **Symptom:** One log node ran while the others were restored from snapshots, and was then wiped. `status` advised `force-coordinators`, which exited 0 and kept
  the later state, whose logs no longer existed. Only a second restore kept the snapshots' commits.
- **Cause:** The command skips a state if all its log nodes deny their logs. A wiped node has another id, and denied nothing.
- **Status:** Fixed by [restore marks](../incarnations.md): `force-coordinators` on a marked node reads no unmarked disk. The attempts below preceded them.
- **Tests:** `PartialRestore.MarksReturnToTheSnapshotsIfTheLastLaterLogNodeWasWiped` and `MarksReturnToTheSnapshotsIfTheNewLogNodesWereWiped`.

## Attempts

| Another id at the log's address is a denial | Result |
|---|---|
| Always | Rejected. After a mere loss of log disks, storage has the later generation's commits. `recover --without-logs` keeps them, and an earlier state would abandon them. |
| If a majority of that log group and of the coordinators have disks from before the generation (5ea3a14d) | Insufficient. A model that retested restores replaced log nodes after the snapshots, and neither majority had been restored. |
| If most coordinators that answer have last seen an earlier generation, and most logs of that one exist (b510925f) | It lost an acknowledged commit without any snapshot; see `bug-returned-zones-replace-newer-state.md`. |

With the fix, all 50 commits of the snapshots were readable on nine processes, and 0 without it (one run each). Counting a stopped node is unsafe too, because it may
return with acknowledged commits.

A disk that was down during a generation equals a snapshot from before it, so the coordinators and logs cannot tell the two cases apart. A sound fix needs
the state of every storage copy, or the operator's statement that snapshots were restored. The marks are that statement.
