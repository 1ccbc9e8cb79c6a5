# An oversized tenant change was sent forever

**Found by** a model that tested tenants and credentials.

**Symptom.** With TLS, the creation of 40,000 tenants with names of 900 bytes ended only at its timeout.

**Cause.** Tenant changes had no size limit. The node closed each connection with `message_too_large`, which the client retried.

**Fix.** The client and the distributor apply the size limit of a transaction.

**Test.** `TenantChangeOnce.OversizedChangeIsRefused`, which fails with the seeded bug `tenant_change_has_no_size_limit`.

**Cost.** A change above 10,000,000 encoded bytes must be split.
