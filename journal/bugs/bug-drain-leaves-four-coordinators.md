# `fully replicated` did not say that coordinators were missing

- **Found by** a model that read the health check.
- **Symptom.** After a drain of one of five zones, the summary of `status` was the same as before, although two failures now stop the cluster.
- **Cause.** The summary described the copies only.
- **Fix.** It now reads `fully replicated, but with only 4 of 5 coordinators`.
- **Test.** `ReplicationSummary.NamesMissingCoordinators`.
- **Not changed.** `fully_replicated` stays true, and four zones keep four coordinators. Both alternatives are worse:
  - A cluster of four machines replaces one by adding a fifth and draining one. If that ended short of `fully replicated`, every replacement
    would block `maintenance` and rolling restarts.
  - Three coordinators stop after one loss and one restart, which four survive (`CoordinatorCount.FourSurviveALossAndARestart`). No count lets
    four zones commit after two failures, because the logs need three zones.
- **Still open.** `drain_leaves_four_coordinators` requires the field to be false, and is expected to fail. It was once replaced by
  `test_four_coordinators_are_fully_replicated_and_survive_two_losses`, which checks what the field does promise: after the same drain and the loss of two nodes,
  `force-coordinators` restores the last commit. A model that checked the replacement found it less strict, so both tests stay.
  `status --json` lists the `coordinators` for a monitor that needs five.

With two replicas, the loss of one of three zones leaves one of three coordinators down. The cluster is then rightly not fully replicated, until
a zone is added or the lost node is drained (`CoordinatorCount.TwoReplicasAreFullyReplicatedOnceTheLostZoneIsDrained`).

A later review found no third option. The state after the drain equals that of a new cluster of four zones, so a field that is false only after a drain would describe the past, and would stay false after every replacement.
The script and the cluster test above require opposite values of the field in that one state.
