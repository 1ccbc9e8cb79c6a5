# An isolated storage node served data to a revoked credential

- **Found by:** the model that fixed the distribution of revocations named the limit; the model that fixed this reproduced it.
- **Symptom:** a storage node missed a revocation and then reached no peer. 14 s later, the revoked credential read a value from it.
- **Cause:** a first read needs no read version, because the node chooses its newest one. Nothing bounded the age of the node's list.
- **Fix:** with TLS, the storage service admits clients only for 10 s after the node had a current view or its committed version grew
  (`node/revocation_lease.cpp`). A node starts without that lease. The refusal is the retryable `process_behind`, and names the cause.
  The second condition is needed because a generation runs on without a majority of the coordinators. Other services stay open, for
  `status` and the recovery commands.
- **Tests:** `OutdatedCredential.IsolatedNodeServesNoDataButDescribesItself` and `RestartDoesNotRenewTheLeaseButTheEndOfThePartitionDoes` fail
  without the lease, and `NodeThatFollowsTheLogsServesDataWithoutAController` without its second condition. On real processes, the read is
  refused, and the node serves again after the outage.
- **Cost:** a node may refuse reads for 200 ms after it regains contact. `verify` cannot check an isolated node.

## What remains

- Administrators and peers that declare themselves nodes passed this lease, until it was [widened](../revocation-lease.md).
- A new client that reaches only revoked servers has the inputs that it would have had before their revocation (`client_trusts_only_revoked_server`).
- From reading: an isolated read version proxy may still name the shard boundaries of a tenant.
