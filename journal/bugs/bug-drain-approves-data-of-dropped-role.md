# `drain` approves the wipe of a last copy whose node ran without its role

- **Found by** a model that tested the fixes of `drain` after a restore, on real processes.
- **Symptom.** A member missed a restore, and a spare replaced it. It returned with `--roles log` and was killed. `drain` exited 0, although only that disk
  had a later acknowledged commit.
- **Cause.** Only the storage role reported a copy. `record_unused_data` replaces a live node's entry in `unused_data_holders` by what its report says, and
  this report had no `storage`. The logs of a node that runs without the log role had the same gap. Coordinator state has none: every node opens it.
- **Fix.** The directory scan of `ResourceMonitor` also lists the directory of each disk role that the node does not run, and the report has the new field
  `has_unopened_data`. Such a node is a holder, blocks its drain whether it is up or down, and is named by `status`. Keeping the old entry of a node without
  a storage role would not be enough: the register has no entry for a node that joined in the lost history.
- **Tests.** `DrainAfterRestore.MemberThatLastRanWithoutTheStorageRoleBlocksIt` and `DrainAfterRestore.NewerLogThatLastRanWithoutTheLogRoleBlocksIt` retire
  the node without the fix. On real processes, `drain` now waits.
- **Cost.** One wire field, and up to two directory listings every 2 s on a node with restricted roles. The node cannot judge files that it does not open,
  so obsolete ones also block the drain of a dead node, as they already did for a live one. A node of 0.2.0 does not report the field.
