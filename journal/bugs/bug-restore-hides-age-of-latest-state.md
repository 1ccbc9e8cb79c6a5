# A restore did not say how old the latest state was

- **Found by:** a model that tested the code.
- **Symptom:** A restore from a backup that had stopped long ago printed only a version.
- **Cause:** The plan had no time.
- **Fix:** A restore without a point, and an import, print the time of their state and its age.
- **Tests:** `RestoreLeases.RetentionDeletesNothingDuringThePlanning` and `test_restore_reports_the_age_and_the_suspended_expiry`.
- **Cost:** None.
