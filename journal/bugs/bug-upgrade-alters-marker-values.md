# The upgrade from 0.1.0 altered values with one 16-byte prefix

- **Found by:** a model that tested the operator's tools.
- **Symptom:** a value equal to `kAbsentValue` disappeared, and one that began with it lost those bytes.
- **Cause:** 0.2.0 escapes such values, and also unescaped those of 0.1.0, which never escaped them.
- **Fix:** the reader decides for each table. Only 0.1.0 wrote tables with a RocksDB filter policy (9 of 9 tables in its fixture,
  0 of 6 in that of 0.2.0). The first choice, the absence of a property collector, was wrong, because tables of moved shards have
  none either. Before compaction may start, `escape_format_1_values` writes the affected rows again, and a private key records
  that. A value that 0.2.0 has already compacted cannot be told from one that it wrote, and stays altered.
- **Test:** `ValueMigration.KeepsValuesWithTheAbsentPrefixInTablesOfBothFormats` fails without the rewrite. The script passes.
- **Cost:** an engine's first write waits for one read of its remaining 0.1.0 tables. That was not measured on a large engine.
