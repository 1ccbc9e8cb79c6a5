# A repair without a complete team still gave up absent copies

- **Found by:** models that fixed and retested [the member transfer](bug-repair-gives-up-absent-copy.md).
- **Symptoms:** every team lacked a member, and there was no spare.
  1. A team with a single survivor moved to two nodes, or with two replicas to one. Its absent members then returned without current rows.
  2. A drain of the transferred node had the same effect on a team with two survivors.
  3. If the source lost its last member during a transfer, its ranges were unavailable until the rebuild ended.
  4. `status` reported the transferred node's former copy as stranded, and advised `recover`.
- **Cause:** only an owner and its destination receive mutations, and a switch of owners ended the source's stream for the range. So the source had to
  stay the owner, and needed a live member. The required count also forgot a member once it was transferred.
- **Fix:** before a transfer, the two teams swap their roles (`Shard::is_swapped`). The source keeps its rows and its stream, and needs no live member.
  They swap again if the owner loses all running copies. `can_replace_copies` ends that state, and counts transferred members. While all teams are
  readable, `status` omits the former copy of a joiner. It names moves that wait for absent members.
- **Rejected:** transferring the only survivor of an owner stops its reads for a whole rebuild. Waiting for the absent members leaves the other team
  degraded for an hour.
- **Found on the way:** a move makes the copy of a released, running member incomplete. That reversed the choice of the evacuated team, so shards moved
  back and forth (`HungDiskRepair.*`). The choice now counts only surviving members.
- **Tests:** these fail without the fix: `CopyCount.AbsentTeammatesOfASingleSurvivorHoldAllRowsDuringItsTransfer`, `AbsentZoneHoldsAllRowsDuringARepairWithTwoReplicas`,
  `AbsentZoneHoldsAllRowsAfterADrainOfTheTransferredNode`, `RowsStayReadableIfTheSourceOfATransferLosesItsLastMember`, `HeldMovesOfASingleSurvivorOutlastIt` and
  `StatusAdvisesNoForcedRecoveryDuringATransfer`. On real processes, case 1 now leaves 100 of 100 rows readable. `CopyInvariants` no longer exempts single
  survivors, counts transferred members, and applies the hold timeout to each member instead of the age of the run.
- **Cost:** `Shard` has one more field. A single survivor that cannot be transferred, for its zone or its space, holds the moves until a spare, a drain or
  the hold timeout. That timeout is 60 s once the logs lack room, so the wait does not fill them. A swapped shard cannot move to a third team.
- **What remains:** a sequencer of 0.2.0 makes the source drop a swapped range, as its own moves do. A transfer that left copies in two zones was
  [fixed later](bug-transfer-lowers-zone-count.md).
