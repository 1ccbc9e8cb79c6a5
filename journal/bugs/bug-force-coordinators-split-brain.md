# `force-coordinators` left two clusters, or stranded the nodes

Covers `force_coordinators_split_brain`, `second_force_splits_cluster` and `force_coordinators_strands_nodes`.

**Found by** a model that tested the operator's tools, and one that tested logs and recovery.

**Symptom.** The command exited 0. Then two controllers acknowledged commits that the other did not see, or the nodes that it had not
named never found the new coordinators.

**Cause.** It wrote only to the named nodes, whether or not the old majority could vote.

**Fix.** If the current majority can vote, the command makes an ordinary change. Otherwise it fences every node that it reaches, reads their values,
and writes a new epoch to all of them. Informed nodes refuse earlier epochs, and a superseded controller cannot recover from their logs. The controller
informs superseded coordinators that return, and a node without a controller asks the logs of its last view for a later epoch.

**Tests.** `SingleHistory.ForcedChangeGoesThroughARunningMajority`, `UnnamedNodesFindTheForcedCoordinators` and
`SupersededMajorityFollowsTheForcedCoordinatorsWhenItReturns`.

**Cost.** One more request beside each fence of a log. The register lists up to 32 superseded coordinators, and the controller tries to reach
each absent one every second. The command takes about 2 s longer for each round that meets a silent node.
An old majority that is cut off together with logs still runs on until the partition ends.
