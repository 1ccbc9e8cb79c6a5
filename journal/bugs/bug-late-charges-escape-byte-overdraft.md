# Point reads from disk could escape the limit of the byte overdraft

- **Found by:** a model that tested [the fix for point reads behind scans](bug-point-read-waits-for-throttled-scans.md), which caused it, as a lead. Three runs on real processes, with 20 to 800 parallel reads, stayed near the quota without the fix.
- **Symptom:** in a unit test, pairs of a cached read and a read from disk got ten times `--read-bytes-per-second` after one scan.
- **Cause:** only the next charge after an overdraft counted against the overdraft's limit. A small cached read took that charge, and the read from disk was charged later.
- **Fix:** every charge counts against the limit until a read is admitted without a debt.
- **Test:** `RateQuotaShareTest.PointReadsThatAreChargedLateKeepTheByteRate`.
- **Cost:** a scan that is charged late, after an overdraft, also counts against the limit. Point reads then have no preference until a tenth of the rate has repaid it.
