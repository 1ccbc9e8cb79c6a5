# Transactions on the tenant map were not serializable

**Found by** a model that tested tenants and credentials; it was a documented limit before.

**Symptom.** Two transactions each created a tenant only if the other's was absent, and both committed. A reader saw half of an
atomic creation. Two Python `create_tenant` calls for one name both returned.

**Cause.** Reads ignored the read version, and the client checked them one round trip before the change. Nothing checked the reads
of keys in a tenant change, or the reads of the map in a commit of keys. The binding skips its existence check on a retry.

**Fix.** The map is read at the read version, from an undo log. The distributor, the resolvers and the commit proxy check the
three kinds of read atomically with the write. The commit of a retry that does not read the map again repeats the existence check.
Failing the first commit with `tenant_already_exists` was rejected, because a transaction that creates a tenant only if it is
absent must be retried.

**Test.** `TenantMap.*`, which fail with seeded bugs of `tenant_changes.toml`; `test_tenant_map_is_read_at_the_read_version` and
`test_retry_without_a_read_repeats_the_existence_check`, which fail on 0.2.0.

**Cost.** A read of the map needs a read version, and can fail with `transaction_too_old`. A commit of keys that has read the map
conflicts with any creation or deletion. A tenant change that has read keys delays all commits by one round trip to the resolvers.
