# A hung backup directory leaked threads

- **Found by:** a model that tested the code.
- **Symptom:** A node gained a thread every 30 to 60 s, without a limit.
- **Cause:** Each opening of a store had its own limit, and each failed session opened it again.
- **Fix:** A process has one `JobQueue` for each URL. Each doubling of a stall permits one more thread, so that a new mount works although the calls on the old one never return.
- **Test:** `JobQueue.AllUsersOfAUrlShareItsThreadLimit`.
- **Regression:** The work on the backup's rate raised the limit to 64, which failed the script. It is 16 again; only S3 has 64.
- **Cost:** A directory has 16 threads instead of 8, which the manager and the worker share.
