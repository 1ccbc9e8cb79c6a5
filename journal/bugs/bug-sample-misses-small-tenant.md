# A small tenant above its storage quota could insert until its rows were persisted

- **Found by:** a model tester, on real processes: about 30 inserts of a tenant with 40 kB and a quota of 1,000 bytes, in one run.
- **Cause:** Unpersisted rows are sampled once in 32 KiB. The sample missed all of them, and only an estimate above the quota was counted exactly. The tester's run did not record when the inserts happened, so this is its probable cause.
  In a repetition with ten such tenants, one inserted for 3.8 s, across a restart. A refusal is in the metadata: no refused tenant inserted again during 19 restarts of one or all nodes.
- **Fix:** A tenant with a quota below 256 KiB is counted exactly whatever its estimate is.
  The first try still let the periodic estimate release an idle refused tenant; the test showed it.
- **Test:** `QuotaScenario.SamplingErrorAdmitsNoInsertOfASmallTenantAboveItsQuota`. Without the fix, 8 of its 20 tenants insert after 1 s.
- **Cost:** Each measurement of such a tenant reads its rows, within the existing 32 MiB for each check. A larger quota still has the sampling error.
- **Open:** At a quota of exactly 256 KiB, a second model saw 1 and 3 of 100 tenants with 1.5 times that size insert after 5 s; with twice the size, none did (`sampling_admits_inserts_above_small_quota`). The script passes by chance at times. It was found too late for a fix.
