# A stop and a start undid a retention that a full store had not recorded

- **Found by:** a model that tested the operator's tools, with `restart_reverts_retention_of_full_store`.
- **Symptom:** The retention returned from 90 days to 10 s, and the history was deleted.
- **Cause:** Only manifests kept the retention beyond `backup stop`.
- **Fix:** The register keeps the retentions of the last eight stopped backups. A start takes the longer of that and the stored one.
- **Test:** `BackupCommands.AStopKeepsARetentionThatNoManifestHas`.
