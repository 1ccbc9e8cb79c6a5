# An isolated manager deleted windows within the retention

- **Found by:** a model that tested the operator's tools, with `isolated_manager_deletes_retained_backup`.
- **Symptom:** The store was full, and the distributor's node lost the cluster. The operator raised the retention, but the first window was deleted by the former one.
- **Cause:** In a full store, retention deletes without a manifest, so nothing fenced a replaced manager.
- **Fix:** `Retention::confirm_manager()` precedes each such deletion. It needs a read version, the metadata at that version, the controller's configuration and the store's newest manifest.
- **Test:** `FullBackupStore.AnIsolatedManagerDeletesNothingByItsFormerRetention`.
- **Cost:** A full store does not shrink while the cluster is unavailable.
