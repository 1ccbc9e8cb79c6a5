# Retention ended an interrupted restore

- **Found by:** a model that tested the code.
- **Symptom:** A restore that was repeated within its 10 minutes failed with `not_restorable`, although all its objects existed.
- **Cause:** Only the deletion waited for a restore. The windows were shortened regardless.
- **Fix:** The windows stay while a [lease](../restore-leases.md) names the store.
- **Tests:** `RestoreLeases.AnInterruptedRestoreContinuesAfterItsVersionHasPassedTheRetention`.
- **Cost:** The deletion resumes up to one retention interval later.
