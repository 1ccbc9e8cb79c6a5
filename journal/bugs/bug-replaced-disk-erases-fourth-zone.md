# A disk replacement erased the dead fourth zone from the register

- **Found by:** a model that tested the [stored zones](bug-new-controller-forgets-fourth-zone.md), with `replaced_disk_erases_fourth_zone`.
- **Symptom:** One of four machines was dead, and another returned with an empty disk. After a restart of the controller, `/safe-to-stop` approved a stop that ended all commits.
- **Cause:** `record_zones` erased the entry of a node that was replaced, drained or moved. Its zone then looked new, and overwrote the entry of the dead zone.
- **Fix:** An entry belongs to its zone, and passes to another undrained node of that zone. A drained zone keeps its entry, which counts as no spare zone, so its return replaces nothing.
  A new zone replaces a relabeled zone first, then a drained one, then a dead one. Only a change of the zone label shortens the list.
- **Rejected, by reasoning:** passing the entry on, but still erasing it at a drain. A canceled drain would overwrite the dead zone.
- **Tests:** `StopApprovals.DeadFourthZoneCountsAfterADiskReplacement`, `StopApprovals.DeadFourthZoneCountsAfterACanceledDrain`.
- **Cost:** A write of the register when a listed node dies and its zone has another. If a cluster of three zones has a drained fourth, and a dead zone is replaced under a new name, the dead node must be drained before a stop is approved. The refusal names it.

A second model tester found [another way to erase the entry](bug-drained-zone-erases-dead-zone.md).
