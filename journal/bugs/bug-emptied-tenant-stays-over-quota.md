# A tenant without keys stayed over its quota

**Found by** a model that tested tenants and credentials, and did not write the code.

**Symptom.** A tenant cleared its 6 MB beside a neighbor's 400 MB, and kept getting `storage_quota_exceeded`.

**Cause.** Its size included cleared rows. The clear was too small to start a compaction, and the tenant could not write.

**Fix.** Tenant sizes exclude the share of cleared and overwritten rows, which `row_samples.cpp` estimates from blocks at evenly spread offsets.
On real processes, the tenant could write 10 s after its clear.

**Test.** `RocksDbCompaction.RowsThatAwaitCompactionCountAsObsolete`.

**Cost.** A measurement reads up to about 128 blocks for each shard. It starts no further shard after 250 ms, and counts the remaining ones as before.
