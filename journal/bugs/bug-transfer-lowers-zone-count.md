# A member transfer left a team's copies in two zones

- **Found by:** the model that added [the swap](bug-single-survivor-gives-up-copies.md); another model reproduced the loss of the third zone.
- **Symptom:** two teams were in the zones A, B and C, without a spare. The first lacked its node in A, and the second its node in C. The first team's node in C
  was transferred, so its shards were only in A and B during that rebuild. After those zones stopped, both nodes in C ran, and reads of these shards timed out.
- **Cause:** the transfer relied on the number of copies in the two teams, but the absent member shared its zone with a survivor of the destination.
- **Fix:** `plan_member_transfer` chooses no member whose departure leaves fewer zones than the source has, or, while it awaits an absent member, than both teams have.
  The moves stay held, so both teams stay current.
- **Rejected:** the opposite transfer has the same effect on the second team. Returning the node to its former team would need the logs to retain that stream
  for a node outside the team. Any repair without a wait needs a node that follows two streams.
- **Tests:** `CopyCount.RowsOutlastTwoZonesAfterOutagesInDifferentZones` and `SecondTransferLeavesNoCopiesInOnlyTwoZones` fail without the fix.
  On real processes, zone C alone served 100 of 6,000 rows before the first read timed out, and now serves all. Two `RepairFinishesOnceMembersInDifferentZones*` tests cover the end of
  the wait. `CopyInvariants` checks the zones at each transfer.
- **Cost:** after outages in two zones, such a repair waits for a returning node, a spare, a drain or the hold timeout (an hour, or 60 s if the logs lack room).
  `status` names that wait. Meanwhile the destination's own shards have two running copies. An outage of one zone never waits. With over three zones, the opposite
  direction can be safe, but the planner does not look for it.
