# A neighbor's compressible rows put a tenant over its quota

**Found by** a model that tested tenants and credentials, and did not write the code.

**Symptom.** A tenant with 500 kB counted as 1.8 MB, and got `storage_quota_exceeded`, after a neighbor wrote keys with a long common prefix.

**Cause.** The engine multiplied a range's file bytes by one compression ratio for the whole node.

**Fix.** Tenant sizes and clients' estimates take the ratio from sampled blocks of the range, or from a table that has no other rows.
Shard sizes use the ratio of each table. On real processes, the tenant then counted as 491 kB.

**Test.** `SizeEstimate.DoesNotDependOnTheCompressionOfOtherRangesInTheTable`.

**Cost.** A client's estimate reads about 16 blocks. The highest sampled ratio is discarded, so rare, very compressible rows count too little.
A shard that a measurement does not reach within 250 ms still depends on the other rows of its tables.
