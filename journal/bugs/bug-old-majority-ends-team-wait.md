# Old logs and two old members resumed without the commits of the third

- **Found by:** a model that tested the [wait for the members](bug-old-member-ends-team-wait.md).
- **Symptom:** All logs returned to snapshots, two members of a team were no newer, and the third was down. The recovery ran unattended and lost the commits of the third.
- **Cause:** Only logs and storage copies kept a committed version across a power loss. The coordinators and all other nodes had seen the later versions, but only in memory.
- **Fix:** The block of the periodic disk probe, which held zeros, now holds a *commit mark*: the node's timeline and the position of its metadata follower. A restarted node reports it.
  A recovery that would run unattended waits if a mark exceeds its version, and records that version like a witness's. The plan of `recover` then needs the id of the loss.
  After an ordinary power loss no mark exceeds the logs, because every log has synced a committed version.
- **Rejected, by reasoning:** a periodic write of the register or the identity, which adds syncs; and counting marks in every plan, which would make the staggered snapshots of a marked restore need an id.
- **Tests:** `AbsentTeam.CommitMarks*`, three of which were the expected failures `OldMajorityKnownIssue.*`, and `AbsentTeam.PlanAfterCommitMarksNeedsTheIdOfTheLoss`. `AbsentTeam.PowerLoss*` still resume unattended.
- **Cost:** No further write; one read at a node's start, and one field in each report of a restarted node. Unmarked snapshots of a running cluster now wait for `recover` if any node's is later than the logs', not only a storage node's.
- **Still open:** [No running disk is newer than the logs](../limits-of-lost-history.md#old-logs-and-absent-members).
