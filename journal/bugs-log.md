# Bugs in the log and the storage engines

The contract test of the engines (`tests/unit/engines/engine_contract_test.cpp`) found all but the last of these.

| Symptom | Root cause | Fix | Regression test |
|---|---|---|---|
| A `memory_only` scan succeeded with wrong rows. After a bit flip, a blocking scan returned a state that was never written. | `MergingIterator::SkipNextDeleted` and `SkipPrevDeleted` in RocksDB 7.8 drop a child iterator without checking its status. It needs a range tombstone, and is fixed in 8.7. | A `Statistics` hook counts cache misses that no insertion follows, and the scan checks it before each row. | `ReadsMatchAMapAcrossBatchesAndRestarts`, `FlippedBitYieldsAnErrorOrAWrittenState` |
| After a power loss the database failed to open: "checksum mismatch in file MANIFEST". | RocksDB tolerates a truncated last record, but not a garbled one. A power loss of the cluster could have hit all replicas. | Truncate the MANIFEST at its first invalid record before opening. | `PowerLossKeepsEveryCompletedBatchAndNoPartialOne` |
| After a power loss, CURRENT named a MANIFEST that did not exist. | RocksDB syncs the directory only after the rename, and relies on the file system to order the two entries. | Sync the directory before each rename. | The same |
| One seed did different disk work in two runs: 6,476 or 6,477 reads. | Block cache eviction differed. The likely cause is that entries are charged by `malloc_usable_size`; only the effect of the fix was checked. | The simulated cache holds everything or nothing. | `SameSeedDoesTheSameDiskWork` |
| Some seeds still differed, now in the files as well. | `PickFilesMarkedForCompaction` seeds its generator with an object's address. | Reclaim cleared ranges with `CompactFiles` instead of `SuggestCompactRange`. | The same, with `--gtest_random_seed=8` |
| A checkpoint in the simulator never returned. | It waits for queued file deletions, and the simulator has no background thread. | Run the queued jobs first. | `CheckpointOpensWithTheRowsOfItsCreation`, with `--gtest_random_seed=1` |
| A cluster seed with a bit flip had a different trace hash in each run. | The logged error quoted the checksums of a properties block, which holds a random session id. | Omit the values from the message. | `FlippedBitYieldsAnErrorOrAWrittenState` |

One more came from reading the ingestion code. RocksDB links the batch file into the database and then removes the
original name. After a crash between the two, opening that name for the next batch would truncate a live table. The
engine removes it first (`RocksDbOnDisk.LeftoverBatchFileIsNotOverwritten`).

The first bug would have gone unnoticed with an "is the error reported" test on a database without range tombstones, or
with a cache large enough for the test's data.

## A script whose shortage ended by itself

In seed 83045541 at 062f45a, `low_log_space` reported that a log stayed on its disk. The script fixed the capacity at 8 MiB above the used
bytes, against a reserve of 17 MB. The node then freed 19 MB within 250 ms, before its next sample of the space, so no shortage was left
to act on. The first guess, the deletion of two logs of the old generation, was wrong: that came 7.7 s later.

The script now restores the 8 MiB at each poll, and its limit of 30 s is unchanged. That seed then moves the log within 0.8 s.
`FaultScript.LowLogSpaceOutlastsATrim` fails without the change.
