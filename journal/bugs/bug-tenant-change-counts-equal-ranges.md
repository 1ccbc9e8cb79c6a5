# Repeated reads made a tenant change too large

**Found by** a model that retested the client fixes. No release had the bug.

**Symptom.** A tenant change with 25,001 equal read conflict ranges failed with `transaction_too_large`.

**Cause.** The client did not merge the ranges before it applied the limit, as it does for an ordinary commit.

**Fix.** It merges them first.

**Test.** `TenantMap.EqualReadConflictRangesCountOnce`, which fails without the fix.

**Cost.** One merge of the ranges for each tenant change.
