# The upgrade from 0.1.0 could stop every flush of a storage node

- **Found by:** a model that tested the operator's tools (4 of 4). The [fix for marker values](bug-upgrade-alters-marker-values.md) caused it.
- **Symptom:** With 10,000 values that begin with `kAbsentValue`, no replica flushed after the upgrade, also after a restart. The logs were never trimmed.
- **Cause:** The migration added a table for every 256 rows. At 32 tables in level 0, it waited for a compaction, which starts only after the migration.
- **Fix:** An ingestion does not wait before compactions have started. The migration's batches now hold up to 16 MiB, so it adds few tables.
- **Test:** `ValueMigration.DoesNotWaitForTheCompactionThatItPrecedes` hangs without the fix.
- **Cost:** Level 0 can exceed 32 tables during the migration, which slows reads until then. That was not measured.
