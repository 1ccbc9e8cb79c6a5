# Reads of large values outran the eviction

- **Found by:** a model that reran `time_to_live_reads_exceed_memory`. Four runs of 69157a11 on a loaded machine peaked at 240, 244, 267 and 269 of 256 MiB.
- **Cause:** eviction slept for 50 ms after each sweep that ended with the table above its limit. Under constant loads, every sweep ends so. Reads of `ttl_ms/` have tiny replies,
  so only the page cache limits them, and values of 100 KB added tens of megabytes in that time. The event loop's cache of blocks was not the cause: it holds 2.5 MiB, and counts in the resident size that the budget follows.
- **Fix:** the pause ends once the cached rows have grown by 1/64 of the table's limit. Three runs then peaked at 196, 198 and 201 MiB.
- **Test:** `PopularRows.LoadsDoNotOutrunTheEviction`. With the whole pause, its table reaches 278 MB instead of under 174.
- **Failed try:** 8,192 pending reads instead of 50,000 on such a node. Three runs peaked at 247, 256 and 262 MiB.
- **Cost:** at most one further sweep for each 1/64 of the table that is loaded. Not measured.
