# A client with `history_diverged` still changed tenants

**Found by** a model that tested the operator's tools.

**Symptom.** After a restore of all nodes, a running client's reads and writes failed with `history_diverged`, but it still created
and deleted tenants. The deletion of a tenant that it had created, and that the restore had lost, returned `tenant_not_found`.

**Cause.** Only the reply to a read version request was compared with the versions that the client had seen. Changes of tenants and
quotas, listings and lookups of names requested none. For the same reason the client had seen no version of its own tenant changes,
and it sent a change with a lost reply again to the restored cluster, which had no record of it.

**Fix.** The client requests a read version after each such reply, and so before each transmission of a change. It requests another
after a change that has applied or lost its reply; a divergence then gives `commit_unknown_result_fatal`, as for any commit in flight.
Size estimates and shard boundaries fail once the loss is known. The version in the distributor's listing would have saved a round
trip, but that reply lacks the version of an accepted loss, and the check would have existed twice.

**Test.** `RestoredCluster.FailsTenantOperations`, `RestoredCluster.FailsAClientWhoseOnlyLostCommitCreatedATenant` and
`TenantChangeOnce.CreationWithALostReplyHasAnUnknownOutcomeAfterARestore`.

**Cost.** One read version request for each listing or lookup, and two for the transmission of a change. Their time was not measured.
