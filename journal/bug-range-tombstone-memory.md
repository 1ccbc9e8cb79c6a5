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
- **Remaining:** tombstones that 0.2.0 has written stay until they are compacted. Three nodes that had reached 308 to 454 MiB under 0.2.0
  peaked at 304 to 356 MiB in their first 30 s after the upgrade, and below 220 MiB after their next restart.
  A fourth, killed at 514 MiB, peaked at 625 MiB after the upgrade and had 445 MiB after 48 s. Its table count fell from 59 to 27 within 8 s, and with 27 tables
  it had 218 MiB after a restart. So the excess is probably in RocksDB's table cache or the allocator, and not in the reader's tombstones.
  A lower `--memory` has the same effect: `tests/known_issues/scripts/stored_tombstones_exceed_memory.py` goes from 16 GiB to 256 MiB, and peaked at 900 MiB.
