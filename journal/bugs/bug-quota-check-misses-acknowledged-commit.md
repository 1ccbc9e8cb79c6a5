# The quota check missed a commit that was just acknowledged

**Found by** a model that tested quotas, and did not write the code.

**Symptom.** With two commit proxies, blind writes that moved one row, and added no byte, failed with `storage_quota_exceeded`.

**Cause.** The proxy measured at the sequencer's committed version. With one log group, that trails the acknowledgments by up to 4 ms.

**Fix.** It takes a read version, through the function that the expiry sweeper uses too.

**Test.** `OverQuotaWithTwoProxies.BlindWriteCountsTheRowOfThePreviousCommit`.

**Cost.** Such a commit also waits for one log group's confirmation.
