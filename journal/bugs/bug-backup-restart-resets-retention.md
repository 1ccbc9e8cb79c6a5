# A stop and a start reset the retention to 7 days

- **Found by:** a model that tested the code.
- **Symptom:** A backup with 90 days got the default, which deletes the older windows.
- **Cause:** Only the configuration of the running backup had the retention.
- **Fix:** Each manifest records it, and `backup start` takes it from there. For a stopped backup of 0.4.0, it requires `--retention`.
- **Test:** `BackupCommands.AStopEndsTheWindowAndKeepsTheRetention`.
- **Cost:** A few bytes in each manifest.
