# `status` and the alerts omitted a failing or stopped backup

- **Found by:** a model that tested the code.
- **Symptom:** `cirruskv status` listed no problem while the backup had an error, and a stopped one had no alert.
- **Cause:** Only `backup status` asked the manager.
- **Fix:** `status` asks the distributor, and names a suspended, failing or lagging backup, or one without an open window. `BackupFailing`, `BackupSuspended` and `BackupStopped` are new alerts.
- **Test:** `BackupCommands.TheClusterStatusNamesAFailingBackup` and `alerts_test.yml`.
- **Cost:** One more request in each status while a backup is configured.
