# `backup start` confirmed a backup that was not its own

- **Found by:** a model that tested the code.
- **Symptom:** It exited 0 for a URL without a restorable version, if another backup had replaced its own, or if the store had the window of an abandoned history with higher versions.
- **Cause:** It compared only versions, and the manager reported any stored window as open.
- **Fix:** Each start has a random `run_id`, which each poll and each stop compares. A window is open only once this manager has extended it, in this incarnation and run.
- **Test:** `BackupCommands.AStartNeitherConfirmsNorStopsTheBackupThatHasReplacedIt` and `BackupOwnership.AStartTakesOverTheChainOfAnAbandonedHistory`.
- **Cost:** `window_open` is 0 for about a second after the manager has moved.
