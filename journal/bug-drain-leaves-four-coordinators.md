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
- **The expected failure was wrong.** `drain_leaves_four_coordinators` required the field to be false. The field promises that acknowledged commits survive
  the loss of two zones, not that the cluster then serves without an operator, and the state after the drain is that of any cluster created with four
  zones. `test_four_coordinators_are_fully_replicated_and_survive_two_losses` replaces the script, and checks that promise on real processes: after
  the same drain it kills two nodes that each have a vote, a log and a replica, runs the `force-coordinators` that `status` advises, and reads the last commit.
  It passes without a change to the product. `status --json` lists the `coordinators` for a monitor that needs five.

With two replicas, the loss of one of three zones leaves one of three coordinators down. The cluster is then rightly not fully replicated, until
a zone is added or the lost node is drained (`CoordinatorCount.TwoReplicasAreFullyReplicatedOnceTheLostZoneIsDrained`).
