# A member as old as the logs ended the wait for its team

- **Found by:** a model that tested the [wait for the teams](bug-old-logs-resume-unattended.md), with `old_member_ends_team_wait`.
- **Symptom:** All logs returned to old snapshots. A member that had stopped before them started first, and the cluster served without a commit that its two absent teammates had.
- **Cause:** Any one member with an intact copy ended the wait, although it could not know a version after its own stop.
- **Fix:** While a member is absent, at least half of the team must report a version. Two further conditions on those members [caused an outage](bug-one-dead-member-blocks-power-loss.md), and were removed.
- **Rejected, by reasoning:** trusting one member that has kept running, because a paused or isolated one is as old as a stopped one. Trusting one whose version reaches the logs' end, because
  that is what a member shows that stopped at the snapshots; and after a power loss, current members are up to 40 s behind.
- **Failed try:** applying that rule after `force-coordinators` too. Three machines that had lost two then needed `recover` as well (`ClientOfWaitingHistory.*`), although the operator had already given up those disks.
- **Tests:** `AbsentTeam.*DoesNotEndTheWait`, and two tests of ordinary power losses in that suite.
- **Cost:** After a restart of all logs, two absent members of one team need `recover`, which then loses nothing.
  [No rule avoids both](../limits-of-lost-history.md#old-logs-and-absent-members) that wait and the loss.
- **Limit:** Two members as old as the logs, with the third absent, look like a power loss with one dead machine, which must not need an operator. [Commit marks](bug-old-majority-ends-team-wait.md) now tell them apart, unless every running disk is old.
