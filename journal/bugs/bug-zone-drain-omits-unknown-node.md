# After a restore, `drain` approved a zone despite a dead node that joined after the snapshots

- **Found by** a model that reviewed the fixes of drains, in the simulator. Another repeated it on real processes.
- **Symptom.** A storage node joins after the snapshots, receives a commit, and stays down after all other disks are restored. `drain --zone` of its
  zone exited 0, although that node's disk has the only copy of the commit.
- **Cause.** A drain selects the nodes that the cluster knows, and no restored disk has a record of this one. The cluster cannot detect it: its disks
  and messages are the same as if the node had never existed. Only the operator has a complete list of the data directories.
- **Fix.** Once any recovery may have lost commits (`History::branch_version`), `drain` approves only nodes that are named by `HOST:PORT`, and an unknown
  address is refused as before. The drain of a zone or host still moves the data and retires the known nodes, but then exits 1 with their addresses.
- **Rejected.** The controller could leave the zone's drain unfinished, as the expected failure asked. Nothing could ever finish it, and it would
  drain every replacement that starts in that zone.
- **Tests.** `test_zone_is_not_approved_after_a_restore` failed with exit status 0 before the fix.
  `DrainAfterRestore.DeadNodeThatJoinedAfterTheSnapshotsPreventsTheApprovalOfItsZone` runs the original scenario, and checks the command's decision.
  `bug-drain-approves-dead-last-copy.md` covers dead nodes that the restored cluster knows.
- **Cost.** A restart of all logs of a group, as after a power loss, looks like a restore. From then on, for the life of the cluster, a script
  that needs exit status 0 from `drain` must name addresses instead of a zone or host.
