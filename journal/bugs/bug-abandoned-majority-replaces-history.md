# An abandoned history with its own majority replaced the restored one

- **Found by** a model that retested the fix for abandoned epochs.
- **Symptom.** After a restore, machines without snapshots returned with the logs and most coordinators of a later epoch. The restored nodes followed them,
  and quarantined their acknowledged commits.
- **Cause.** A later epoch with a majority always won. Its controller sent its value to the coordinators that it had superseded, and admitted every node
  with a lower generation id.
- **Fix.** A coordinator refuses a value whose forked history lacks the branch that it has published, and does not adopt one while its own history may regain a majority. A
  controller gives no view to such a node while coordinators of that branch run. A controller that finds a second one with such a branch fences its generation,
  and has the other do the same. The restored history continues only if it has taken over a coordinator of the other, which proves the restore. `status` names the remedy.
- **A second defect,** found by a model that retested the fix. The adoption was refused only while a majority of the node's own coordinators answered. So restored nodes
  that restarted one at a time each adopted the abandoned value. A coordinator on a forked disk now waits until its former peers answer, or an operator acts.
- **Rejected.** Letting both histories serve. An old majority that restarts with its logs after `force-coordinators` has the same disks as a restored cluster, and
  would have stayed a second cluster for ever.
- **Tests.** `AbandonedMajority.*` fail without the fix. The script that showed the bug on real processes passes, and is deleted.
- **Cost.** One message and one status field. If such an old majority completes its recovery before it hears of the forced change, both clusters now wait until an
  operator stops one. Before, the old one lost its new commits.
- **Limits.** Both histories commit until they meet, and for about 2 s afterwards and after each election. A restored node that is given the other history's cluster file
  takes its peers to that election, so they need a restart once the other is stopped.
  A node joined the other history if none of its own coordinators ran; see `bug-absent-coordinators-abandon-branch.md`.
  Nodes of 0.2.0 report no branch, and follow the later epoch.
