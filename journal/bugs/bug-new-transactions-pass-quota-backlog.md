# Retries without `on_error` wasted most of a read quota

- **Found by:** a model that tested [the fix for point reads behind scans](bug-point-read-waits-for-throttled-scans.md), which caused it.
- **Symptom:** at 100 reads/s, 500 threads that retried with a new transaction finished 24 of the 125 transactions that the quota permits.
- **Cause:** a first point read passed the client's backlog unless its attempt was a retry, and only `on_error` marks a retry. So each new transaction spent quota on its first reads, and then failed with `tenant_throttled`.
- **Fix:** once an attempt that has passed the backlog is throttled, no other attempt passes until that backlog ends (`QuotaQueue::record_failed_pass`).
- **Tests:** `QuotaScenario.RetriesWithoutOnErrorFinishAtTheReadQuota` finishes 218 of 300 simulated transactions, and 76 without the fix. `new_transactions_pass_quota_backlog.py` finished 85 of 125. Both runs of the script were on a loaded machine.
- **Cost:** if a client also runs transactions that begin with a point read and are then throttled, its single point reads can wait for the backlog again.
- **Open:** a second model measured that cost: up to 4.2 s at 1 MB/s, also with `on_error` (`point_reads_wait_for_quota_backlog`). Before any of these fixes it was 11.7 s in a similar run. It was found too late to test another change.
