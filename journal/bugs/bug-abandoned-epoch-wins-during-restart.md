# Restarted coordinators adopted an abandoned epoch

- **Found by** a model that tested the fix for abandoned epochs, and did not write the code.
- **Symptom.** One coordinator of an abandoned epoch ran while the restored coordinators restarted. The cluster stayed down, and the advised
  `recover` dropped an acknowledged commit, although all disks were intact.
- **Cause.** That node's claim made each restarted voter adopt from the abandoned set. The adoption ignored the voter's own value and the peers that
  had not caught up, and merged the later epoch. So the vote no longer showed a contradiction, and the epoch had its majority back.
- **Fix.** An adoption that would raise the node's epoch against its own value, or a peer's, first asks that epoch's coordinators. It fails, and
  changes nothing, unless a majority of them already holds the epoch.
- **Tests.** `AbandonedEpoch.RestartedCoordinatorsDoNotAdoptIt` and `RestartedCoordinatorKeepsItsValueBesideACaughtUpPeer` failed before the fix.
  `CoordinatorOnAForkedDiskAdoptsTheEpochOfAMajority` covers the adoption that must still succeed.
- **Cost.** One more round trip in such an adoption. If a majority of a current epoch's coordinators return on disks from before it, one of them
  forked, the cluster waits for an operator.
