# One lost table made `recover` empty a last copy in RocksDB

- **Found by:** the model that fixed [native copies](bug-recover-gives-up-copy-for-one-table.md), with a unit test.
- **Symptom:** without one `.sst` file, the scan of the copy failed, and `recover` gave up all rows of the team.
- **Cause:** RocksDB and the reader both refused to open unless every table opened. A half-converted copy also needed both conversion states.
- **Fix:** after that failure, the scan opens the database read-only and without `paranoid_checks`, which lists the MANIFEST's tables. The reader omits those that do not open,
  and reports their key ranges from the MANIFEST. Rows there may be outdated, so the plan lists the ranges as losses of unknown age. A table whose rows exceed its recorded range counts as covering all keys.
  If a conversion state may be lost, the boundary follows the native engine's last row, and all keys are listed.
- **Tests:** `LostTable.EachTableOfRocksDbCostsOnlyItsOwnRows`, and `OmittedTable.*`, which removes each table of RocksDB, native and half-converted copies, and compares all unlisted rows with a model.
- **Cost:** none on the read or write path. The read-only opening does not mask range tombstones, so a copy of 0.2.0 may exceed `--memory` during the scan.
