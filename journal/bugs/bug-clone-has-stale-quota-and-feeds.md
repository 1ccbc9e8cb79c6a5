# A clone had an outdated quota and outdated feeds

- **Found by:** a model that tested the code.
- **Symptom:** A clone or an export had the rows of its version, but the settings from the start of the command.
- **Cause:** The command read the tenant once.
- **Fix:** The cursor carries the tenant's settings, and each step applies the deltas to them.
- **Tests:** `TenantCopy.ACloneAndAnExportHaveTheQuotaAndTheFeedsOfTheirVersion`.
- **Cost:** The settings travel with each step.
