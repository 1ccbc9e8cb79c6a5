# A cancellation from another thread could leave a read pending

- **Found by:** a model that tested the clients.
- **Symptom:** about one of 100,000 concurrent cancellations did not end its read.
- **Cause:** the cancellation was queued without a wake-up, because the transaction had no operation just before.
- **Fix:** `post_interruption` checks for operations again once the command is queued, for `cancel` and `reset`.
- **Test:** `test_cancellation_ends_a_concurrent_read` forces the interleaving, and fails on 0.2.0. The script passes 1,427,641
  trials.
- **Cost:** one more load for each reset.
