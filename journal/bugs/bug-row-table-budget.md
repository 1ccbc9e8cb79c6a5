# The row table stayed small, and large commits exceeded the memory limit

- **Found by:** a model that measured the cluster of `slice.md`, and the model that fixed the memory limits of storage.
- **Symptom:** nodes of 256 MiB held a row table of 32 to 103 MB at a constant resident size. Commits of 350,000 range clears took
  a node of 512 MiB to 941 MiB.
- **Cause:** the limits were a function of the resident size, which a partial eviction does not lower. The stream paused only between its batches, and
  learned of commits only at their ends, so several large versions were in memory at once.
- **Fix:** while the resident size stays below the ceiling, the interval over which the limits fall narrows from 9% to 2% of the memory.
  The stream also pauses inside a version, and then uses the committed version of the current batch.
- **Test:** `MemoryBudget.RowTableGrowsBackWhileTheResidentSizeIsConstant`, `StorageMemory.StreamPausesInsideAVersionOfManySmallMutations` and
  `StorageMemory.VersionIsPersistedDuringTheBatchThatReportsItsCommit` each fail without their part.
- **Cost:** a full node runs closer to its ceiling.
- **Remaining:** one version must fit into memory until it commits, and a range clear takes about 450 bytes there.

Single runs on a storage-only node with a full cache, in MiB:

| Load | `--memory` | Before | After |
|---|---|---|---|
| Random reads and writes with three 10 MB commits: median row table; peak | 256 | 115; 232 | 139; 243 |
| Commits of 98 values of 100 kB: peak | 256 | 229 | 211 |
| Commits of 400,000 small sets: peak | 512 | 487 | 493 |
| Commits of 350,000 range clears: peak | 512 | 941 | 480 |
| The same | 256 | 707 | 275 |

A `SpanMap` without its copy of each end key did not lower the last peak: 262 MiB before, and 262 to 264 MiB in three runs after. That change was not kept.
