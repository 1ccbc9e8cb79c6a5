# Bugs found in the storage role

Seeds refer to commit 692fa1f unless stated. With its fix applied to that commit, each of those seeds
passes. A fix can change a seed's schedule, so each bug also has a scripted test.

| Symptom | Root cause | Fix | Regression test |
|---|---|---|---|
| Seeds 1190537 and 1211658: a range digest timed out for 120 s. In another seed, a team with one live copy was never repaired, because every page timed out. | Internal scans loaded from the engine in pieces of `max_reply_bytes`. At 64 bytes that is two rows for each disk job, so one page outlasted its timeout, and each retry did the same. | Loads have their own limit of 256 KiB. | `StorageLimits.ReplySizeDoesNotLimitTheLoadsOfADigest` |
| Seed 1150398: a move never completed; every page failed with `transaction_too_old`. | A source that is short of memory shrinks its read window to its newest committed version. The destination's version had expired by the time the request arrived. | The source may answer at a later version, and holds that version during the read. The destination waits until it has applied it. | `ShardMovesWithoutMemory.CompletesWhileTheSourcesShrinkTheirWindows` |
| Seeds 1161578, 1172288 and 1211429: workloads never finished after disks hung, although the data had a healthy replica. | The client's cached location listed only dead replicas and lagging ones. A lagging replica answers `future_version` for ever and never learns of a move, and the client kept a location after that error. | The client forgets a location when every replica fails that way. Disk reads also time out after 5 s, so that they release their queue slots. | `ShortVersionWait.ReadRelocatesAfterEveryKnownReplicaLags`, `StorageReads.HungDiskFailsReadsAndAtomicOperationsResumeAfterIt` |
| Code review: one damaged bit in the manifest deleted an intact copy before it had a replacement. | Start-up removes all that the manifest does not name. | The manifest is stored twice. | `StorageRepair.LastCopySurvivesDamageToEitherManifestFile` |
| Code review: a slow engine read could restore a cleared row. | A second, newer read of the range reset the gap's version, which let its bounding rows be evicted under the first read. | A known gap keeps its version. | `RowTable.StaleLoadDoesNotRestoreClearedRow` |
| Real cluster: for 6 s after a bulk load, writes took seconds. | The node reported its whole read window as queued bytes, so the rate limiter throttled a healthy team. | Only bytes above the window's limit count. | None |
| Real cluster: four nodes on one disk ended with `ENOSPC`, although their teams refused growth. | The 2 GiB reserve was fixed and shared, while one compaction needed as much space as the whole engine. Any `ENOSPC` ended the process. | Compactions are bounded, the reserve covers the working space of every node on the disk, and a table that finds no space is written again later. | `test_full_disk.py`, `StorageRepair.FullDiskDelaysPersistenceButNotReads`, `RocksDbCompaction.FullDiskDelaysBatchesAndCompactionsButKeepsTheRows` |
| Code review: a compaction, or the batch that waits for it, could hang for ever. | RocksDB 7.8's rate limiter loses a wake-up between two writers. | `WritePacer` replaces it. | None |
| Code review: an unreadable sector ended the process at each read, and the copy was never replaced. | `EIO` on a read was treated like a failed write. | It is reported as damage. | None |
| Real cluster: a fast load filled a 3 GB disk, and nodes exited on `ENOSPC`. | Growth was refused through heartbeats, and any failed write ended the process. | See `full-disks.md`. | `tests/cluster/test_full_disk.py`, `test_exhausted_disk.py`, `FullDisk.*` |
| Code review: after one transient read error on each member, a team stayed down until a restart. | A node that had closed its copy asked only its teammates. | It verifies its own copy once no teammate helps. | `StorageFaults.LastCopyReturnsAfterATransientReadError` |
| 1 of 3,544 seeds with extreme options and faults forced, at b8fb6ef: a node stopped applying its stream for good. | The removal of deleted rows brought the unpersisted bytes below their limit after the last notification. No batch was due then, so the paused stream and persistence waited for each other. | Persistence wakes the stream before it goes idle. | `StorageFaults.PausedStreamResumesAfterTheRemovalOfClearedRows` |
| Seed 82041275 at a46cfd1: after a bit flip, a node aborted when it opened its engine. | RocksDB 7.8 parses a table's properties block before it verifies the checksum, and Debian's build has assertions. The flip marked the block as having a hash index. | The environment verifies that checksum when it opens a table, so the copy counts as damaged and is replaced. | `EngineContract.FlippedBitInTheTailOfAFileNeverAborts` |

## A lagging member wrote an eighth of a batch at a time

With 128 KiB of memory and a slow disk, a RocksDB member that had fallen behind never caught up (`simulator.md`, "Extreme options").
Its stream keeps the unpersisted bytes above their limit, and that made a batch due after each step of expiry. It thus paid the fixed
cost of an ingestion several times as often as its teammates. The limit now forces a batch only once expiry cannot continue.

`StoragePersistence.LaggingMemberWritesFullBatches` replays 2 MB with 256 KiB of memory. That took 383 batches, and the test allows 94.

Real nodes are no slower. These are commits/s of `blind-write` for 8 s, from 500 clients on one storage node with `--memory 256MiB`,
in alternating runs at load averages of 60 to 85. The cause of the one slow run was not traced.

| Value size | Before | After |
|---|---|---|
| 100 bytes | 87,061; 80,186; 84,002 | 88,466; 85,124; 78,124 |
| 2,000 bytes | 15,737; 48,380; 51,067 | 52,956; 48,825; 50,827 |

No seed confirms the fix: 520 RocksDB seeds with that memory and the slowest disks forced all passed without it.
