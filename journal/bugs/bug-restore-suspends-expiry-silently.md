# A restore suspended expiry without a word

- **Found by:** a model that tested the code.
- **Symptom:** New sessions of a restored tenant never expired, and neither the command nor `status` said so.
- **Cause:** Only `tenant status` showed the suspension.
- **Fix:** The commands print it, `status` names the tenants, an alert fires, and the manual's steps have `resume-expiry`.
- **Tests:** `ExpiryAfterDiskRestore.*` and `test_restore_reports_the_age_and_the_suspended_expiry`.
- **Cost:** The metadata has an index of those tenants.
