# Retention deleted the objects of a restore that was planning

- **Found by:** a model that tested the code.
- **Symptom:** A restore that read its manifests slowly failed with `file_not_found`.
- **Cause:** Retention recognized a restore by its staging tenants, which follow the planning.
- **Fix:** The command takes its [lease](../restore-leases.md) before it reads a manifest. A restore into another cluster, whose lease that retention cannot see, fails with `not_restorable` and names the retention.
- **Tests:** `RestoreLeases.RetentionDeletesNothingDuringThePlanning` and `.ARestoreIntoAnotherClusterNamesTheRetention`.
- **Cost:** One more delta for each restore.
