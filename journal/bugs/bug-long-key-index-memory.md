# The indexes of long keys exceeded the memory limit

- **Found by:** a model that tested the storage engine (`long_key_index_memory`).
- **Symptom:** 700 MB of rows with 8,000-byte keys took an idle node with `--memory 256MiB` to 634 MiB, and to 369 MiB after a restart.
- **Cause:** an index key is as long as the prefix that adjacent blocks share. One above 4 KiB fills a partition, so the top level, which
  stayed in memory, had all such keys. RocksDB's `PartitionedIndexBuilder` also holds several copies of each until the table is finished.
- **Fix:** a block ends only once its rows have 32 times the bytes of that prefix. Of a large top level, also one of an earlier release, the reader
  keeps only the block handles, and bisects the partitions through the block cache. What stays in memory is counted.
- **Test:** `TableMemory.BlocksEndWhereTheIndexKeyIsShort` and `TableMemory.LongKeysOfTheTopLevelIndexStayOnDisk` each fail without their part.
  The script measures 159 MiB when idle and 29 MiB after a restart. Its peak during the load is 244 MiB.
- **Cost:** keys that share over 240 bytes get larger blocks, up to about 320 kB of rows. A lookup in a table with a large top level reads a
  logarithmic number of partitions instead of one. No format changes.
