# Each read woke every watch of its transaction

- **Found by:** a model that tested the clients (`watches_make_reads_time_out`).
- **Symptom:** a transaction with 9,000 watches and then 5,000 sequential reads took 4.5 CPU seconds, and failed with 1007 in every attempt.
- **Cause:** the watches waited for the commit on the condition that the end of each read notifies.
- **Fix:** the commit's outcome has a condition of its own. The transaction now takes 0.3 CPU seconds.
- **Test:** `UncommittedWatch.IsNotWokenByTheEndOfARead`.
- **Cost:** none.
