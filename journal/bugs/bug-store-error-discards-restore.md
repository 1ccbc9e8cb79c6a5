# A short outage of the store discarded a restore's rows

- **Found by:** a model that tested the operator's tools.
- **Symptom:** The backup's directory was absent for 3 s. The restore failed, and the repeated command began again with no rows. An expired S3 token had the same effect.
- **Cause:** The command aborted the restore after every error of the class `permanent`, which includes those of the store.
- **Fix:** After an error of the store, it keeps the staging tenants as after an interruption. An object counts as missing only if the store still has its identity.
- **Test:** `Restore.ItsRowsSurviveALostMount`, and the script `store_error_discards_restore`.
- **Failed try:** Keeping the rows after every `file_not_found` left staging tenants after real damage, which `EachDamagedOrMissingObjectIsNamedAndLeavesNoTenant` forbids.
- **Gaps of the first fix,** which a second model found: the mount could return before the read of the identity, so the object is now read again; [repeated outages](bug-flapping-mount.md#open) remain. The advice to repeat the command did not name the version, which a running backup advances (`repeated_restore_of_running_backup_starts_again`). A third model found that `--time` excludes that option (`restore_advice_conflicts_with_time`).
- **Cost:** Two more requests for each missing object. After a store error the staged rows stay until their lease expires, up to 10 minutes.
