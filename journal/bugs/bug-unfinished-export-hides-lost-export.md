# An unfinished export made an import use an older export

- **Found by:** a model that tested the operator's tools, with `unfinished_export_hides_lost_export`.
- **Symptom:** The newest export had lost its last manifest. Once another export had begun, the import used the export before, and `backup verify` passed.
- **Cause:** The marker of a complete export counted only while it was above the newest manifest.
- **Fix:** `find_chain_end()` reports an error while the marker is above the last window.
- **Test:** `BackupLoss.AnExportWithoutItsLastManifestIsNotReplacedByTheEarlierOne`.
