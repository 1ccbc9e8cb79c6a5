# A failed commit created and deleted tenants

**Found by** a model that tested tenants and credentials.

**Symptom.** A commit failed with `transaction_too_old` or `not_committed`, but its tenant changes had applied.

**Cause.** The C ABI applied the tenant changes and then ran the ordinary commit, which could still fail on a failed read or a
conflict.

**Fix.** The tenant change is now the attempt's only commit. It waits for the running reads, fails if one has failed, and refuses
write conflict ranges.

**Test.** `TenantMap.FailedCommitChangesNoTenant`, which fails with the seeded bug `tenant_change_ignores_failed_read`, and
`test_write_conflict_range_refuses_a_tenant_change`, which fails on 0.2.0.

**Cost.** A transaction that changes tenants and adds a write conflict range fails with `unsupported_operation`.
