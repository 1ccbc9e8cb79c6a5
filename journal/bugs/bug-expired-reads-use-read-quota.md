# The reads of an expired transaction take the whole read quota

- **Found by:** a model that tested the clients.
- **Symptom:** 3,000 concurrent reads under a quota of 50/s took 60 s to fail, and the tenant's other reads were throttled
  meanwhile.
- **Cause:** A storage node charged the quota before it checked the version, and the client resends a throttled read. So each read
  needed a token in order to fail.
- **Fix:** The node reports an expired version first.
- **Test:** `QuotaScenario.ExpiredReadsFailWithoutWaitingForTheQuota`. On real processes, no read is pending after 10 s, instead
  of 2,483.
- **Cost:** Expired reads no longer count in a tenant's reported traffic.
