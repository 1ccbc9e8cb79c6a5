# A clean-up deleted every engine that the manifest did not name

- **Found by:** reading the clean-up that `late_mount_destroys_data` had exposed.
- **Symptom:** with an old manifest, a node deleted its current engine. Without a manifest, it deleted a damaged one.
- **Cause:** such files were assumed to be left by an interrupted transfer or deletion.
- **Fix:** those operations first create a marker file for the engine. Anything else is quarantined. If the manifest names a missing
  engine, the node adopts an intact one.
- **Test:** `UnexplainedFiles.*` failed before the fix. `InterruptedReplacement.QuarantinesNothing` bounds it.
- **Cost:** four more directory syncs for each rebuild. An engine that 0.2.0 left unfinished has no marker, so the upgrade quarantines it.
