# With every team degraded, an evacuation lowered three copies to two

**Found by** the model that fixed [the earlier evacuation bug](bug-evacuation-lowers-copy-count.md).

**Symptom.** One zone of two teams was down for about 40 s, without a spare. One team moved to the other's two survivors and was removed. When its
absent member returned and the other nodes stopped, 0 of 100 rows were readable.

**Cause.** A node belongs to one team, so the repair emptied a team before it had a third node for the destination.

**Fix.** The moves stay open after their copies are durable, so both teams stay current. One survivor of the source then joins the destination, and
the owners switch once it has its copy. `CopyInvariants` now forbids a switch before the transfer. Its exemptions no longer apply while any team is complete, and the one
for a drained member ends when the distributor's node has seen an undo.

**Single survivors** were fixed [later](bug-single-survivor-gives-up-copies.md), which also moved the reads to the destination.

**What remains.** Absent members that are drained, or absent for an hour, do not hold the moves. If the destination's survivors are in the zones of the
source's remaining members, the four copies are in two zones until the transferred node has its own.

**Tests.** `CopyCount.AbsentZoneHoldsAllRowsUntilTheRepairHasAThirdCopy` fails without the fix. `MemberThatMissedAMoveCountsOnlyOnceItsFetchIsDurable`
relied on the step to two copies; it now drains the absent zone to cause it. The simulator's check of a removed member counted only its own team; for a
transfer, `CopyInvariants` counts both teams' copies of each shard instead.

**Cost.** All shards of the source go to one team, and cannot split while they are held.
Without space there, or for a second copy on that node, the repair waits for a spare, a drain or the release. No format changes.
