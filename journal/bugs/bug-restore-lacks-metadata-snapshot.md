# `recover` never made a plan after a restore of snapshots from around a recovery

- **Found by:** seed 112 of the scenario `restore`, which a model ran after other fixes.
- **Symptom:** the plan waited for "a log with the metadata after version 0", even with `--without-logs`. No command ended the outage.
- **Cause:** the logs' snapshots were taken just after a recovery, before the new generation had a metadata snapshot. The register's was later, and had retired the generation that had one. Only the needs of storage copies reinstated a generation.
- **Fix:** a marked restore reinstates retired generations until the listed logs have a metadata snapshot.
- **Test:** `StaggeredRestore.MarkedRestoreReadsTheMetadataFromARetiredGeneration`.
- **Cost:** each plan of a marked restore reads the snapshot stream once more, if a node describes a retired generation.
