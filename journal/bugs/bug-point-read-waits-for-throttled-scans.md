# A point read waited behind the throttled scans of its tenant

- **Found by:** a model that tested the quotas. It waited over 26 s beside 64 scans.
- **Symptom:** with a quota of 1 MB/s, on a loaded machine, point reads took up to 11.7 s in the scans' process, and 7.0 s in another one.
- **Cause:** each page leaves the tenant in debt, and a scan takes the first moment without one. In the scans' process, a new attempt also waited for their backlog.
- **Fix:** while a node repays a scan, point reads may use a tenth of its byte rate, which adds to the debt. A transaction's first point read does not wait for the backlog.
- **Tests:** `QuotaScenario.PointReadDoesNotWaitForThrottledScans` and `PointReadsAndScansTogetherKeepTheByteRate`. The same runs then took at most 0.03 s.
- **Cost:** such an attempt cannot join the backlog. If a later read of it is throttled, it waits for the backlog's end and fails with `tenant_throttled`.
- **Remaining:** under `--reads-per-second`, a point read costs as much as a page and has no preference, so it can still wait for its turn among the scans.
