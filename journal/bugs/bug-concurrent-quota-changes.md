# Concurrent quota commands lost changes

**Found by** a model that tested recorded histories.

**Symptom.** Two `tenant quota` commands for different quotas of one tenant both exited 0, and up to 59 of 200 changes were lost.

**Cause.** The command wrote back all quotas from one listing, with the guard of a later one, and repeated those values after a
conflict.

**Fix.** `Database::update_quota` takes the values, the guard and the tenant's id from one listing, and repeats the edit after a
conflict.

**Test.** `TenantChangeOnce.ConcurrentQuotaEditsAllApply`, which fails with the seeded bug `quota_edit_keeps_stale_values`.

**Cost.** None.
