# Point clears and a feed's deletion freed no space behind a blocked batch

- **Found by:** models that tested [the early clears](bug-blocked-batch-delays-clear.md) (`blocked_batch_delays_point_clears`, `blocked_batch_delays_feed_deletion`).
- **Symptom:** Under an exhausted user quota, growth stayed refused after either.
- **Cause:** The node applied only range clears of applications' keys early.
- **Fix:** Clears of feeds count too; their bounds are valid shard boundaries. For a sampled point clear, the node reads the empty range around it at its version, and treats that as a range clear.
  The replay completes the range at the end of that version, because an atomic operation within it could depend on a deleted value. The stored format is unchanged.
- **Tests:** `StorageMemory.ClearOfAFeed*`, `BlockedBatchMemory.PointClears*`, `BlockedBatchMemory.RangeThatPointClearsEmpty*`, and `EarlyClear.*` with a power loss at each step.
- **Limits:** Point clears free nothing early if rows remain scattered among them, if the node lacks the memory to apply them, or if they are over 5 s old and their tenant's last commit has none.
