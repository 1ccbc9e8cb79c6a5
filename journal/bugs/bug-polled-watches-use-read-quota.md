# A neighbor's watches use up a tenant's read quota

- **Found by:** a model that retested the fixes.
- **Symptom:** Beside a tenant that filled the watch capacity, 37 of 40 reads of another were throttled, and its watches fired up
  to 18 s late.
- **Cause:** The capacity of `bug-many-watches.md` went to whoever came first. The refused watches polled, and a poll counts as a
  read.
- **Fix:** A reserve admits connections below their fair share. The others yield when they renew their streams.
- **Test:** `StreamLimits.LongPollsOfOneTenantLeaveCapacityForAnother` fails without it. The script passes.
- **Cost:** None. Watches beyond that share still poll, within the read quota of their own tenant.
