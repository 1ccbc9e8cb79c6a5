# A worker that lost the store stalled the backup for 21 s

- **Found by:** a model that tested real processes.
- **Symptom:** The lag rose to about 21 s once, when the store stopped answering one worker.
- **Cause:** The manager waited until the worker's task had used up its retries.
- **Fix:** The manager probes the worker of a task that takes 1.5 s, and one other node. If only the other node can read the store, it gives the task to another worker too, and uses the first result.
- **Rejected:** A duplicate of every slow task doubles the load on a slow store. Cancelling the first task would discard its uploads after one slow probe.
- **Tests:** `BackupThroughput.AnyNodeThatLosesTheStoreButTheManagersCausesNoStall` and `unreachable_worker_stalls_backup_once`.
- **Cost:** While a worker has slow tasks, up to two reads of `identity` each 1.5 s.
