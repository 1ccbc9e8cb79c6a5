# Single-key clears did not end a full disk

**Found by** a model that tested resource limits, and did not write the code.

**Symptom.** Tenants of a full team cleared their large rows, 99% of the bytes. The space never returned.

**Cause.** The compaction policy weighed point tombstones by their count. Only further batches would have started a compaction, and growth was refused.

**Fix.** A table's cleared bytes include the rows under its point tombstones, from a sample of 128. On real processes, all tenants could grow 31 s after the clears.

**Test.** `RocksDbCompaction.PointClearsOfFewLargeRowsFreeTheirSpace`.

**Cost.** Up to 128 block reads and 128 lookups for each table with point tombstones, also after a restart, and earlier compactions.
Throughput was not measured. A few large rows among thousands of cleared small ones can escape the sample.

The documented limit that a restart abandons a reclamation was outdated: a node killed with 402 MB of tables was below 100 MB 10 s later, without writes.
