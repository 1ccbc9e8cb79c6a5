# Atomic additions doubled a tenant's size

- **Found by:** a model that tested the clients.
- **Symptom:** One `add` on each of 140,000 uncached counters raised the size from 7.4 to 15.1 MB. Writes failed with `storage_quota_exceeded` until a compaction.
  A tenant that deleted all its rows with `compare_and_clear` measured 15 MB, and stayed refused.
- **Cause:** The estimate counted both a stored row and the merge operands above it.
- **Fix:** The entries of a sampled row with operands share the size of its merged value. A first fix only ignored the entries below an integer operation,
  which left `compare_and_clear`, `byte_min` and `byte_max` wrong. A retest then found that the marker which a compaction stores for such a cleared row counted too.
- **Tests:** `SizeEstimate.CountsACounterOnceButEachPartOfAnAppendedValue` and `OmitsRowsThatAnAtomicOperationHasCleared` fail without it, and `ValueMigration.AbsentValuesAreNoLiveBytes` without the last part.
- **Cost:** One more filter lookup in the newer runs for each sampled row, and two reads of a row with operands.
