# Two storage engines in one cluster

The native engine replaces RocksDB only after it has passed the tests that a default needs. Until then both must run, and
afterwards every copy that RocksDB wrote must still open: current copies, received checkpoints, former and quarantined copies.

## Who records the format

| Option | Result |
|---|---|
| A field in the storage manifest | Rejected. A node finds its engine without a manifest after damage to both, and checkpoints, former copies and quarantined copies have none. Each would need the field too. |
| A setting of the cluster | Rejected for opening, because it says nothing about a directory from an earlier setting. Conversion needs one; see below. |
| The files of the directory | Chosen. `CURRENT` means RocksDB, and `manifest-a` or `manifest-b` the native engine. Every path that opens a copy goes through one `EngineOpener`, so none of them changed. |

A directory with neither is `data_corrupt` before an engine touches it, and so is one with both.

`--storage-engine` therefore decides only for a copy that starts empty: a member of a new team, and the readable rows of a damaged
copy. A rebuild copies files, so it has the format of its source. Wiping a node does not convert it.

## The native engine as the default

The native engine cuts the CPU time of reads that miss the memory. A default needs the engine contract, the model test, the
fuzzer, 20,000 fresh seeds, the process checkers, a node with 40 GB, and no operation that is over 10% slower than with RocksDB.

Seeds cost the same with it as with the model engine (97 and 91 CPU seconds for 48 seeds; RocksDB 135), so three quarters of them run it.
`DamageVoidsThePlanBeforeTheLogsAreGivenUp` depends on the timing of a compaction of RocksDB, and stays on it. `InterruptedRebuild.*` failed on the native engine because its set-up waited for the file `CURRENT`. It now also interrupts a copy of each engine at three quarters of its bytes, with the same assertions.

| Check on the native default | Result |
|---|---|
| Ordinary seeds | 1,300 passed, 200 of them on 07a82cb9 |
| Fuzzer, with the engine's sources under AddressSanitizer and UndefinedBehaviorSanitizer | 158,000 inputs in 10 minutes, no finding |
| Real processes with random faults against a model: moves; storage faults | Passed, 100 s each; again on 07a82cb9, 80 s each |
| Power losses with all faults | **Failed** after 30 s, at the documented limit of the coordinators: one of five returned with the disk of an earlier identity while all nodes restarted, and a second restarted again. It never reached its final check. |
| A separate run of 150 s without old and empty disks | Passed, with 14 power losses and 4 rounds of damaged files |
| A job table whose values shrink, with 300 MB live | 355-530 MB during the writes, and 335 MB 45 s after them |
| A node with 40 GB | Not run |

## Testing the contract

`EngineModel` (`tests/unit/engines/`) predicts each read with a map. Each seed draws its keys (binary, with shared prefixes, empty, 9 KB), values
(empty to 100 KB), cache and batch sizes, and interleaves batches, four range loaders and single steps of maintenance. A model wrote it from
`engine.h`, before the native engine existed, and checked it against RocksDB first. That corrected three wrong guesses about the contract:

- A checkpoint's entry in its parent is not durable on return; the caller syncs the parent.
- An engine may add tables before its first batch (RocksDB does, to remove range tombstones). It may not change or delete one.
- On the simulated disk, which has no hard links, RocksDB copies a staged batch without checking it. Read faults therefore spare those files.

Disk jobs are atomic in the simulator, so seeds never run a batch during a compaction. `NativeInterleaving` does, from the engine's pacing calls, and
`EngineConcurrency` uses real threads and files. Coverage showed that the first model never reached compression or the early end of a scan; `LargeDatabase` and
`ScanContinuesAfterManyDeletedRows` followed from that.

## Results on the first version of the native engine

| Check | Result |
|---|---|
| Model test: crash at every write, failed syncs, full disks, read faults, damaged files | No wrong row and no lost batch in 31 sets of seeds, 2 of them under AddressSanitizer |
| Fuzzer of manifests and tables, with constant checksums | One defect: unordered keys with a valid checksum aborted a compaction. They are now `data_corrupt`, and 13,600 further inputs found nothing. |
| Three seeded bugs: no sync of a table, no sync of a manifest at opening, a clear that a running compaction undoes | Each fails a test |
| 1,000 fresh seeds with `--engine native` | 1 failure, the open defect below |
| 200 fresh seeds with `--engine mixed` | 1 failure, with the same violation after damage to a native table |
| 200 seeds of `--scenario lost-disks --engine native` | 4 failures with the same violation |
| Real processes with random faults, 60 to 80 s each | Three runs against a model of the rows passed, one of them with read errors. A run with power losses stopped after 45 s at a documented limit of the coordinators, before its final check. |

**A wrong guess in the simulated environment.** It first charged each compacted byte at the disk's paced rate, and 4 of 100 seeds reported a batch of over 3 s:
an overloaded engine compacts inside `write()`. The real engine raises its rate with the backlog, and does not pace such a compaction. The charge now
follows the rate that the engine requests, and the 3 s limit is unchanged. Whether a real disk keeps up is not tested by this.

Those failures were [one bug](bugs/bug-recovery-skips-readable-native-rows.md), which is fixed.

## Conversion of existing nodes

See [engine-conversion.md](engine-conversion.md). Since then, a directory with the manifests of both engines is a half-converted copy, and `--storage-engine native` also converts.
