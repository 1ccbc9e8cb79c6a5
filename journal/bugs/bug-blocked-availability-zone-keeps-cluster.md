# A controller behind a one-way block kept the cluster, and then lost its commits

- **Found by:** a model that tested real processes.
- **Symptom:** A firewall dropped the connections into the controller's availability zone. The other six machines committed nothing for as long as that lasted, and lost their
  coordinators after 30 s. The loss of the blocked machines then took acknowledged commits.
- **Cause:** The election needs only the controller's own connections. The nodes that could not register counted as dead, and the check for a blocked port passed through a
  coordinator in the same availability zone.
- **Fix:** The controller has each unregistered coordinator ping it. One that answers but cannot connect is not replaced, and the controller resigns if a majority needs such ones.
  A port is blocked if most coordinators fail to reach it, and the successor comes from another availability zone. Meanwhile [no group is confined](../confined-log-groups.md).
- **Tests:** `AvailabilityZoneLink.InboundBlock*` and `AvailabilityZoneLink.OutboundBlockKeepsCommitsAndCoordinators`. On real processes, a block of 40 s stopped commits for 1.2 s (one run).
- **Cost:** A field of the link probe's reply. After an election, the controller may run on a node with storage although a stateless node of its predecessor's availability zone is free.
