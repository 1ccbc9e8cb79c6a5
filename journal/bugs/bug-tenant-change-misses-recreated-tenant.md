# A tenant change missed a write to a recreated tenant

**Found by** a model that retested the client fixes.

**Symptom.** A transaction read a key as absent and created a tenant. Meanwhile the key's tenant was deleted and created again,
and a second transaction read the new tenant as absent and wrote the key. Both committed, which no serial order permits.

**Cause.** The resolvers checked the read under the id of the deleted tenant. A commit proxy refuses such an id, but the
distributor did not.

**Fix.** The distributor fails the change with `not_committed` if that id is absent from the metadata on which the delta is based.
The client then drops its cached id. Otherwise a retry that only adds a read conflict range would send the same id forever.

**Test.** `TenantMap.KeyReadConflictsWithTheRecreationOfItsTenant` and `RetryWithOnlyAConflictRangeUsesTheRecreatedTenant`, which
both fail without the fix.

**Cost.** After a conflict of a tenant change that has read keys, the client looks up their tenant and its shards again.
