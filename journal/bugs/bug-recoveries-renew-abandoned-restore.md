# Recoveries renewed an abandoned restore

- **Found by:** a model that tested the code.
- **Symptom:** With a restart every 200 s, the rows of a killed clone stayed, and retention deleted nothing.
- **Cause:** The lease was in the distributor's memory, and each new distributor began it again.
- **Fix:** The [lease](../restore-leases.md) is metadata, and ends at a count of service seconds. A clone, and a restore from another store, no longer delay retention.
- **Tests:** `RestoreLeases.RecoveriesDoNotRenewAnAbandonedLease` and `.ACloneDelaysNoRetention`.
- **Cost:** A delta every 10 s while a restore runs.
