# After a restore, a zone's drain finishes despite a dead node that joined after the snapshots (open)

- **Found by** a model that reviewed the fixes of drains, in the simulator. It was not run on real processes.
- **Symptom.** A storage node joins after the snapshots, receives a commit, and stays down after all other disks are restored. The drain of its
  zone finishes, although that node's disk has the only copy of the commit.
- **Cause.** A drain selects the nodes that the cluster knows, and no restored disk has a record of this one.
- **At risk.** Only commits from after the snapshots, which the restore has already removed from the cluster. An operator who wipes the whole zone
  destroys what may be their last copy. The restored data and later commits are not on that disk. `drain` prints `can be stopped and wiped` for each
  node that it has selected, and never for this one: wipe only the listed nodes, or copy the other data directories first.
- **Possible fixes.** None was attempted. The cluster cannot detect the node: its disks and messages are the same as if the node had never existed.
  A fix needs an inventory from outside the snapshots, such as a list of the zone's nodes from the operator. Without one, it would have to refuse
  every drain of a zone or host after a recovery that may have lost commits, which includes each power loss of the whole cluster.
- **Test.** `KnownIssueOfZoneDrain.FinishesDespiteADeadNodeThatJoinedAfterTheSnapshots`, an expected failure.
  `bug-drain-approves-dead-last-copy.md` covers dead nodes that the restored cluster knows.
