# Overwrites fail at 60% of a storage quota

- **Found by:** a model that tested the clients.
- **Symptom:** After the restart of one replica, 113 of 600 overwrites failed with `storage_quota_exceeded`. So did transactions
  that cleared a range and set the same keys.
- **Cause:** An unpersisted row counted as new unless its old value was in memory and not cleared, while the engine's size still
  included the old row.
- **Fix:** `SizeEstimator::sample_size` looks a sample of the unpersisted rows up in the engine, and counts only their growth.
- **Test:** `QuotaScenario.OverwritesOfUncachedRowsDoNotUseUpAStorageQuota` fails without it.
- **Cost:** Up to one point read for each sampled block. Cleared rows that are not written again still count until the clear is
  persisted.
