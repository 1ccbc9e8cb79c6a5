# A failed cluster restore deleted a tenant

- **Found by:** a model that tested the code.
- **Symptom:** A paused restore continued after another had finished. It failed, but had deleted `default` and changed the default quota.
- **Cause:** It deleted the tenant by name, in a step before the publication.
- **Fix:** The delta of the publication removes the tenant by the id that the first check saw, after the usual lock and check for keys, and sets the quota.
- **Tests:** `RestoreLeases.AFailedClusterRestoreChangesNoTenant` and `.AClusterRestoreKeepsADefaultTenantThatHasReceivedAKey`.
- **Cost:** The command refuses to restore a whole cluster into nodes of 0.4.0.
