# A batch without space kept a later clear from freeing any

- **Found by:** models that tested full disks, on real processes (`blocked_batch_delays_clear`) and in two unit tests.
- **Symptom:** under an exhausted user quota, a clear of the older half of the rows freed nothing, and growth stayed refused. A node whose memory was full too never received the clear.
- **Cause:** the engine holds one version, so a clear is written after all earlier batches. The batch was extended only if the clear covered most of its own rows, and only as far as the memory had followed the stream.
- **Fix:** the node [reads ahead, and applies large committed clears early](../../docs/design/full-disks.md#clears-behind-a-blocked-batch). It stores their ranges as incomplete, which every reader, checkpoint and recovery plan already
  treats as unknown, and reopens the copy. The replay omits their mutations, which also frees the memory, and the clear completes each range.
- **Rejected by reasoning:** reserving disk space for all unpersisted bytes, because that takes 70% of `--memory` on every disk, and the logs can hold more accepted growth than the memory.
  Deleting the rows without marking them, because a restarted node, or a teammate with its checkpoint, would serve earlier versions without those rows. Deleting them in the running replica, because its reads may be in the engine.
- **Tests:** `BlockedBatchMemory.ClearOfOlderRowsEndsTheWaitOfABatchForSpace`, `BlockedBatchMemory.NodeWithFullMemoryAndFullDiskReceivesAClear`, and `EarlyClear.*`, with a power loss at each step.
- **Cost:** one more field in the stored shard map; a node of 0.4.0 that copies such a checkpoint fetches the range instead. A blocked node reads its backlog from the logs a second time, and serves no reads during the replay.
  If the logs are lost before the clear is durable, the range is listed as a loss instead of returning to its state before the clear.
