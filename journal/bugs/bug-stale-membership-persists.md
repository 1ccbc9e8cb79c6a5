# Nodes kept following a stale membership

- **Found by** models that read the coordinators.
- **Symptom.** One answer with a higher membership number of an abandoned history misled a process until its restart. And a member that
  returned with the disk and the cluster file of its time as the sole coordinator did not rejoin. In the test it lost no commit.
- **Cause.** `ElectionTally` never lowered the number. A sole coordinator asks nobody, and nobody wrote to it.
- **Fix.** An unconfirmed membership ends with the last answer that names it. The controller sends the published value to members that have not registered.
- **Tests.** `ElectionTally.UnconfirmedMembershipEndsWithItsLastAnswer` and `CoordinatorCount.OldSoleCoordinatorWithItsOldClusterFileRejoins` failed before the fix.
- **Cost.** One request a second to each coordinator that is down.
- **Limit.** An old sole coordinator that is no longer a member needs a restart with the current cluster file.
