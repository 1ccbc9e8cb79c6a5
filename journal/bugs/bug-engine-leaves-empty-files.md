# Each opening of the engine left an empty file

**Found by** a model that compared the code with RocksDB's source (`dependency-audit.md`).

**Symptom.** The engine's directory gained one empty `.log` file with each restart.

**Cause.** RocksDB 7.8 retires write-ahead logs only after it has flushed a memtable, and the engine only ingests tables.

**Fix.** The engine removes the empty ones before it opens the database.

**Test.** `RocksDbCompaction.ReopeningLeavesOneWriteAheadLog`.

**Cost.** None known.
