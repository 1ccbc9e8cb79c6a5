# One broken link stopped every tenant with a storage quota

**Found by** a model that tested the fix for [lapsing quotas](bug-quotas-fail-open.md), and did not write it. That fix caused the bug.

**Symptom.** The commit proxy's node could not connect to the distributor's node. A tenant far below its storage quota made its last
commit after 3 s, and none in the next 57 s. `status` reported a healthy cluster.

**Cause.** A proxy pauses a tenant's growth until the distributor answers, and nothing moved a distributor that the controller could reach.
In the simulator, a broken link from the distributor to the sequencer had the same effect. The rate limiter did not move either, which leaves
a role that cannot reach it with an equal share of each rate quota.

**Fix.** The controller checks the links of both roles every second, and moves a role to a node on which they all work. On real processes,
the tenant then committed until the end of the 60 s.

**Tests.** `QuotaEnforcement.DistributorMovesIfCommitProxiesCannotReachIt`, `QuotaEnforcement.DistributorMovesIfItCannotReachARoleThatItNeeds`,
`QuotaEnforcement.RateLimiterMovesOnceIfAStorageNodeCannotReachIt`. Each failed without the fix. The two tests of quotas without their roles now
raise `maintenance_interval`, so that the isolated role does not move.

**Cost.** A few pings a second for each proxy and for up to eight storage nodes. Growth still pauses until the move, and `status` does not show
that pause. The distributor's links to storage nodes are not checked.
