# A new backup manager reported no window and no error

- **Found by:** a model that sampled `backup status --json` on the 300-node cluster.
- **Symptom:** One sample right after a recovery had `windows: []`, a lag of 0.04 s and `error: null`. The window was intact before and after.
- **Cause:** A manager answered before it had read the store. Only the text output inferred "unknown" from the lag. The JSON and the metric `backup_window_open` showed "none".
- **Same mistake:** Between that read and the manager's first manifest, `status` said that new commits were not restorable if a periodic snapshot pass was running. This was found by reading the code.
- **Fix:** A progress request waits until the manager has read the store, has an error, or is 0.5 s old. That is half of the request timeout of `status`. After that the reply has the error `unavailable` with the reason, which older commands print too, and `status` says that the state is unknown. The JSON has `windows_known`. The metrics `backup_window_open` and `backup_snapshot_bytes` are absent meanwhile, so `CirrusKVBackupStopped` also accepts `backup_failing` as proof of a manager. `status` names a snapshot pass only if no window reaches the last manifest.
- **Rejected:** `windows: null` would break scripts that iterate over the list. A retryable failure of the request would block `backup stop` while the store hangs.
- **Tests:** `BackupOutage.TheStatusWaitsForANewManagerToReadTheStore`, `BackupOutage.ANewManagerWithASlowStoreReportsThatTheWindowsAreUnknown`, `BackupProblem.*`, `tests/cluster/alerts_test.yml`, and the hanging store of `tests/cluster/test_backup_s3.py`.
- **Cost:** A status request in a manager's first 0.5 s can wait until then. If the first read takes longer, `status` lists a problem until it ends.
- **Remaining:** `backup_window_open` is 0 from the first read until the manager's first manifest, normally a second; its alert needs 15 minutes. A suspension that only the newest manifest reveals is not reported while the windows are unknown.
