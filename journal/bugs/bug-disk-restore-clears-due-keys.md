# A restore of disk snapshots cleared all due keys at once

- **Found by:** a model that tested the code.
- **Symptom:** The keys whose deadlines had passed since the snapshots were gone before an operator could read them.
- **Cause:** Only staging tenants were suspended.
- **Fix:** `mark-restored` writes its id into the register. A sweep skips a tenant that became active under another id, so no sweep precedes the delta that records the suspension.
- **Tests:** `ExpiryAfterDiskRestore.*`.
- **Cost:** One more step after such a restore.
