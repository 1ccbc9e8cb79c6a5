# A zone's drain moved its data to another node of that zone

**Found by** a model that tested moves and repair.

**Symptom.** A spare that the controller did not know restarted during `drain --zone`, and replaced the drained member. The command exited 0
while the zone held a copy.

**Cause.** The command resolved the zone to node ids once.

**Fix.** The register keeps the address, host or zone of each unfinished drain. The controller drains every node that appears in it, and
removes the entry once all are retired. The command fails if it sees a node of its target that is not drained.

**Tests.** `Drain.ZoneCoversNodesThatAppearBeforeItsEndOnly`.

**Cost.** A replacement that starts in the zone before the drain finishes is drained too. A node that returns afterwards is not covered.
