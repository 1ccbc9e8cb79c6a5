# The manual's recipe deleted the live tenant before its final restore

- **Found by:** a model that tested the code.
- **Symptom:** If that restore failed, as after retention, the name had no data.
- **Cause:** The recipe restored twice, because no command renames a tenant.
- **Fix:** It clones the checked copy, and deletes that only after the clone. The steps of a move stop at the first failure.
- **Tests:** `test_restore_reports_the_age_and_the_suspended_expiry` runs the steps.
- **Cost:** None.
