# Atomic additions doubled a tenant's size

- **Found by:** a model that tested the clients.
- **Symptom:** One `add` on each of 140,000 uncached counters raised the size from 7.4 to 15.1 MB. Writes failed with `storage_quota_exceeded` until a compaction.
- **Cause:** The estimate counted both a stored row and the merge operand above it.
- **Fix:** The result of an integer operation has the size of its operand, so the older entries of that key no longer count.
- **Test:** `SizeEstimate.CountsACounterOnceButEachPartOfAnAppendedValue` fails without it.
- **Cost:** None. `byte_min`, `byte_max` and `compare_and_clear` can keep a larger old value, so both entries still count until a compaction.
