# One read error during an ingestion hid a whole batch

**Found by** a model that tested the storage engine on real processes, and did not write the code.

**Symptom.** After one transient `EIO` on the first block of `batch.ingest`, a third of all reads returned overwritten values. Nothing
was logged, and the status was `fully replicated`.

**Cause.** `ExternalSstFileIngestionJob::GetIngestedFileInfo` of RocksDB 7.8.3 does not check its iterator's status. If the first block or its
index partition cannot be read or fails its checksum, the table gets the key range of its range tombstones alone. The same fault at the last block fails an
assertion. The tables of shard moves take the same path.

**Fix.** `IngestionEnvironment` reads and verifies those blocks first, and serves RocksDB's reads of them from memory. A fault now fails the
write before the MANIFEST changes. A table whose recorded range ends before its last row no longer opens, so a replica that still has such
a table from an earlier version is rebuilt.

**Tests.** `EngineReadFault.*` injects an error, and a flipped bit, at each table read of a batch, a loaded range and a series of compactions. The
first two fail without the fix; compactions dropped no error. `TableKeyRange.ThatExcludesRowsIsDamage` covers stored tables. The simulator
has the new fault `read_error`.

**Cost.** About five more block reads for each ingestion, normally from the page cache; not measured. No format changes.
