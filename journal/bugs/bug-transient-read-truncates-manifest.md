# One corrupt read truncated an intact MANIFEST

- **Found by:** a model that retested the storage engine. 0.2.0 has it too.
- **Symptom:** A single read with a flipped bit, at the start of a node, cut RocksDB's MANIFEST from 1,136 to 46 bytes. The copy never opened again.
- **Cause:** The repair of a torn last record trusted one read, and wrote its backup from the same buffer.
- **Fix:** It evicts the file's cached pages and reads it again. If the reads differ, the opening fails as damage, which the node rechecks.
- **Test:** `ManifestFaults.OneCorruptReadTruncatesNothing` fails without it.
- **Cost:** One more read of a MANIFEST with an invalid record. Two equal corrupt reads still pass as damage of the disk.

The same model then corrupted RocksDB's own, later read of the file (5 of 5). RocksDB took a wrong length in the last record for a torn tail, opened the
earlier state and deleted the MANIFEST. It now gets the validated bytes from memory. `ManifestFaults.CorruptReadAfterTheValidationLosesNoBatch` fails without that.
