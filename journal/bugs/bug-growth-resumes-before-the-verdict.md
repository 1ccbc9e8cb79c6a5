# Growth resumes before the verdict of a returning distributor

- **Found by** `QuotaEnforcement.StorageQuotaHoldsWithoutTheDistributor`, once the simulator had TCP's backoff.
- **Symptom.** A tenant with a quota of 3 MB, which writes 1 MB/s, stored 4.45 MB after a partition of the distributor.
- **Cause.** The proxies resumed its growth at the distributor's first answer. The verdict came 0.65 s after the heal, and that time added to the overshoot before the pause.
- **Fix.** After an outage, a proxy has the paused tenants measured, and waits until the metadata refuses those above their quota, for at most 2 s.
