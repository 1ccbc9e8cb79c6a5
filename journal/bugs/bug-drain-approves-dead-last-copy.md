# A drain approved the wipe of a dead node with a last copy

- **Found by:** a model that read the code; another confirmed it on real processes.
- **Symptom:** a whole team was down, and the operator accepted its loss. `drain` then reported that one of its members, with an intact disk, could be wiped.
- **Cause:** stranded data blocked a drain only once its node had reported it.
- **Fix:** while a salvage is pending, the controller records the members of each team without a live member as holders of stranded data. The record ends when
  the node, or another at its address, runs.
- **Second case:** all other disks were restored, so the dead node's copy was newer than those of its live teammates. `drain` approved it, also on real processes.
  After each recovery that may have lost commits, the controller now records the absent members in the same way, unless it has a report that shows no lost version.
- **Third case:** the dead node had joined its team after the snapshots, and the restored state listed it only as a log. The controller now also records the logs and
  coordinators that it has never seen, and each node whose last report names a lost version, even if the node has not detected that.
- **Unknown nodes:** `bug-zone-drain-omits-unknown-node.md` covers a node of which the restored cluster has no record.
- **Tests:** `Drain.DeadMemberOfAnAbandonedTeamBlocksIt` and `Drain.DeadMemberThatIsNewerThanItsRestoredTeammatesBlocksIt` fail without their fixes,
  as do the two tests of `drain_after_restore_test.cpp`.
- **Cost:** the drain of such a machine does not finish if it is destroyed and no node takes its address. A power loss of the whole cluster looks like a restore,
  so this includes a machine with storage, a log or a vote that never returns from one. Its data is repaired regardless.
