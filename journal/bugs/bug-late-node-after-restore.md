# A node of an abandoned history stopped a restored cluster

Covers `late_node_after_restore`, `late_node_blocks_recovery` and `staggered_snapshots_never_restore`.

**Found by** models that tested the operator's tools.

**Symptom.** A node that had joined after the snapshots replaced the register or blocked every recovery. The advised `force-coordinators` then installed
a generation whose logs existed nowhere. One coordinator with a slightly later snapshot had the same effect.

**Cause.** States were compared by ballots and generation ids, which repeat after a restore.

**Fix.** The timelines decide whether two histories have forked. The controller refuses a forked node with a higher generation id, and coordinators
neither adopt nor accept a forked value. A node whose history extends the register's still stops the recovery. `force-coordinators` skips a state
that all its log nodes deny, and records that, so that the nodes that know it stop no recovery.

**Tests.** `SingleHistory.NodeOfAnAbandonedHistoryIsRefused` and `LaterCoordinatorSnapshot.*`. [Incarnations](../incarnations.md) have since replaced this fix.

**Cost.** The refused node exits with its directory intact. The register and one reply have new fields.
