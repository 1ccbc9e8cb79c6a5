# `recover` from old logs reverted tenants' settings, and deleted a finished clone

- **Found by:** two models that tested backups and the tenants' features on real processes.
- **Symptom:** the plan kept the newest rows, but a locked tenant took commits, a feed had its former prefix, and keys did not expire. A finished clone kept its staging name, so it was invisible, and its lease deleted it after 10 minutes.
- **Cause:** a salvage only added and removed tenant ids. An existing id kept the record of the old logs.
- **Fix:** if a copy is ahead of the metadata, `plan_record_step` gives each tenant its record from the newest metadata that the logs have lost, in a node's memory or its `tenants/` files. No staging tenant remains.
  The files can be 35 s newer than the rows, so a published tenant keeps its name only if its `publication_version` is at most the plan's newest version. Otherwise it becomes `recovered-<id>`. That also covers a clone whose creation the logs lack, which could return under its name with a part of its rows.
- **Tests:** `StoredTenants.SettingsThatOldLogsLackComeFromTheNewestRecord` and `StoredTenants.Clone*`.
- **Cost:** the distributor fetches the changed pages of records once. A restore that was running leaves a `recovered-<id>` tenant to delete.
