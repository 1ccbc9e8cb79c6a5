# Coordinators with hung disks counted as voters

- **Found by:** a model that tested the operator's tools (3 of 3).
- **Symptom:** With the file systems of two stateless coordinators frozen, `status` said `fully replicated`. The loss of one other node then stopped the cluster.
- **Cause:** An idle coordinator writes nothing, and only log nodes probed their disks.
- **Fix:** A coordinator probes its disk on the register's lane. A hung probe makes the node suspect, so it is replaced, and after 5 s `status` names it.
- **Test:** `CoordinatorCount.IdleCoordinatorsWithHungDisksAreReportedAndReplaced` fails without it.
- **Cost:** One synchronous write of 4 KiB every 5 s on each coordinator.
