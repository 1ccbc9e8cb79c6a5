# A clear stalled a storage node whose batch lacked disk space

- **Found by:** a model that tested user quotas.
- **Symptom:** after a large clear, 4 of 12 storage-only nodes stopped reading their streams, and a read timed out.
- **Cause:** a clear counts the cached values that it supersedes as unpersisted bytes, so it could pause the stream until the next batch.
  That batch waited for space, and was extended only to the start of the read window, which a paused stream does not advance.
- **Fix:** while a batch lacks space, the stream pauses only if eviction cannot keep the row table within its limit.
  A node that lacks memory extends the batch to its committed version.
- **Test:** `BlockedBatchMemory.ClearOfCachedRowsDoesNotPauseTheStream` and `ClearInTheLastVersionBeforeAPauseExtendsTheBatch` each fail without
  their part. `UnpersistedRowsPauseTheStreamUntilSpaceReturns` checks the memory limit. Two runs on real processes passed before the fix, and one after it,
  so it is unconfirmed that this caused the original stalls.
- **Cost:** after such an extension, reads of older versions fail with `transaction_too_old`.
- **Remaining:** a node whose memory is full of unpersisted rows does not receive a later clear.
