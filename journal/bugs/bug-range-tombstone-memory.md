# Range tombstones exceeded the memory limit

- **Found by:** a model that tested the storage engine (`range_tombstone_memory`).
- **Symptom:** documents saved as a range clear and three sets took a node with `--memory 256MiB` to about 700 MiB.
- **Cause:** every uncached range clear became a range tombstone, which stays in memory until it reaches the last level. RocksDB 7.8.3
  loads a further copy for each table that it opens (`BlockBasedTable::ReadRangeDelBlock`). No limit counted either.
- **Fix:** tombstones count with the indexes and filters. Beyond 6% of the memory, `TombstoneBudget` reads each cleared range, and the
  batch deletes its rows one by one unless they are large enough. That threshold grows exponentially with the excess.
- **Test:** `TableMemory.RangeTombstonesAreBoundedAndCounted` fails without the budget. `test_range_clears_do_not_exceed_the_memory_of_a_node`
  measured 559 MiB before and 190 to 202 MiB after. The script peaks at 223 MiB, and at 204 MiB with 2 million short names.
- **Cost:** beyond the budget, a batch scans once for each cleared range, and twice if it has rows. The scans are serial. Their effect on
  throughput with data outside the page cache was not measured. No format changes.
- **Remaining:** `bug-stored-tombstones-exceed-memory.md` covers tombstones that 0.2.0, or a run with a larger `--memory`, has written.
