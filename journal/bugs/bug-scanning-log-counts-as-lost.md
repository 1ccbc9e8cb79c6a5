# A log that was still being scanned counted as lost

- **Found by:** a model that tested the core.
- **Symptom:** During a scan of 30 s, `status` said that the node "does not have the log". The advised `recover` dropped acknowledged commits that this log held.
- **Cause:** A node listens before its logs are open, and the fence took `unknown_service` for a missing log.
- **Fix:** If the node answers under the log's node id, and has neither opened its logs nor registered, every recovery without a continuous replica waits
  for it. `status` names the node, and advises no command.
- **Test:** `ForcedRecovery.WaitsForALogThatIsBeingScanned`.
- **Cost:** A node whose disk hangs in the scan must be stopped before `recover` proceeds.
