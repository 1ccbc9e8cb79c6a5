# Restored nodes joined an abandoned history while their coordinators were down

- **Found by:** a model that tested the fix of `bug-abandoned-majority-replaces-history.md`.
- **Symptom:** Restored log and storage nodes started with the cluster file of a running abandoned history, while all their own coordinators were down.
  They joined it, and quarantined a commit that was acknowledged after the restore. The restored history could not recover afterwards.
- **Cause:** `may_branch_be_current` required a coordinator that answered with the node's branch. It took the silence of all of them as proof that the branch had ended.
  A restarted node asks the same function before it adopts another history's register.
- **Fix:** A coordinator that does not answer may hold the branch. The node stays refused until the coordinators that have not left its branch are no majority.
- **Rejected:** Admitting the node if the running history has superseded its coordinators. The abandoned history may have done that before the restore.
- **Tests:** `AbandonedReplacement.WorkersKeepTheRestoredHistoryWhileAllTheirCoordinatorsAreDown` and `WorkersJoinOnceMostOfTheirCoordinatorsAreWiped` fail without the fix.
  On nine processes, the commit was unreadable and six directories were quarantined without the fix; with it, the commit was readable and none was (one run each).
- **Cost:** The two histories look alike. So a node with a branch of the abandoned one no longer joins when its coordinators are merely stopped. It needs an empty
  directory, as `status` says, or empty nodes at those coordinators' addresses.
- **Limits:** A restored node has a branch only from the first recovery after the restore. Before that, it cannot be told from a node with an old disk.
