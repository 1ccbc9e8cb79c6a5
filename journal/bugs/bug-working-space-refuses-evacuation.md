# The working space of a compaction refused an evacuation that fitted

- **Found by:** a model that ran `dead_drained_member_blocks_repair` after the [first fix of its bug](bug-maintenance-and-drains-block-repair.md); it failed in 2 of 3 runs.
- **Symptom:** The drain of a lost availability zone restored no copy, although the evacuation would have filled the disks to about 45%.
- **Cause:** Every node reported RocksDB's bound for a compaction, 8 batches, which is the whole copy on a small disk. The native engine ends a compaction after 8 tables, and a table has a quarter of a batch until the copy has 1,024 batches.
- **Fix:** A native copy and a spare report 8 tables of their layout, each with one further section. A copy in RocksDB, and a node with `--storage-engine rocksdb`, keep the former bound.
- **Rejected, by arithmetic:** leaving the evacuation a smaller part of the reserve. With the former bound, the receiving team would have been full afterwards.
- **Test:** `TransferSpace.EvacuationMayFillHalfOfADisk`. It has the disks of `EvacuationThatDoesNotFitFillsNoTeam`, which now needs smaller ones: 1.6 instead of 2.1 times the data.
- **Cost:** A team now becomes full about 2.4 GB later with the default memory. A spare assumes the smallest tables, so it underestimates the compactions of a copy above 400 GB by up to that much.
