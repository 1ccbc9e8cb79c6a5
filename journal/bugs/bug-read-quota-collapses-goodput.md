# A tenant at its read quota finishes no transaction

- **Found by:** a model that tested the clients.
- **Symptom:** 200 threads that each needed 0.2 s of the quota finished 1 transaction in 30 s, of 150 that the quota permits.
- **Cause:** Every attempt with one served read polled for more quota, and new ones kept joining. Each got too few reads before
  its read version expired.
- **Fix:** `QuotaQueue`: 250 ms after its first throttled read, an attempt resends only as the first of the queue. While two are
  queued, new attempts wait before they request a read version. A timeout of 5 s for that wait kept the queue from emptying with
  1,000 threads; it is 10 s.
- **Test:** `QuotaScenario.ManyConcurrentTransactionsFinishAtTheReadQuota`. On real processes, 123 of 150 finish.
- **Cost:** A new attempt of a tenant that exceeds its quota can wait for about 5 s, instead of failing at once with
  `tenant_throttled`.
- Each client has its own queue. [Separate processes](bug-many-processes-share-read-quota.md) take turns at the storage nodes.
