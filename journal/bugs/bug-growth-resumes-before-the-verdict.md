# Each commit proxy adds to the overshoot of a quota while the distributor is cut off

- **Found by** `QuotaEnforcement.StorageQuotaHoldsWithoutTheDistributor`, after other changes had altered its timing.
- **Symptom.** A tenant with a quota of 3 MB, which writes 1 MB/s, stored 4.45 MB after a partition of the distributor.
- **Wrong guess.** The verdict came 0.65 s after the heal, so the proxies seemed to resume too early. They now have the paused tenants measured first, and wait up to 2 s for the refusal of those
  above their quota. That closes a real gap, but the test still stored 4.45 MB.
- **Cause.** A proxy noticed the outage only 0.6 s after the tenant's first write through it. The client turned to each of three proxies in turn.
- **Fix.** If there are several proxies, each also asks the distributor every 500 ms without writes.
