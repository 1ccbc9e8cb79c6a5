# One lost table made `recover` empty a whole last copy

- **Found by:** a model that tested the operator's tools on real processes. The merging of ranges came from reading.
- **Symptom:** one bit in a table's directory, or one missing table, left none of 12,000 rows. So did a damaged block with the private keys. Of over 1,000 damaged ranges, the readable rows between merged ones were cleared.
- **Cause:** the scan of a damaged copy needed an engine whose tables all open, and its version, ranges and tenants. A range could only be exact or absent.
- **Fix:** for that scan, the native engine opens without such tables. Their keys are unknown, so other runs may show outdated rows in their ranges. These ranges, and merged ones, keep their rows as dropped rows of unknown age, which a plan ranks last and lists as a loss.
  If the private keys are affected, the whole copy has that state, and its tenants come from its rows. A quarantined copy takes its state from its `former-copy` file.
- **Rejected by reasoning:** treating the table's range as unreadable, because one small upper table can span all keys. Dropping the newer runs, because clears and compactions have already changed the older ones. An older marker, because the replay would repeat atomic operations.
- **Tests:** `Damages/LostTable.*`, which loses each table in turn, and `UnreadableRange.ExtractionKeepsTheRowsBetweenMergedRanges`.
- **Cost:** none on the read or write path, and no change of a format.
- **Limits:** such ranges do not replay the logs, and the plan may list more tenants than have lost a row. The manifest lacks a table's bounds, so the last table of any run counts as holding private keys. A copy without both manifests still supplies nothing. [RocksDB](bug-recover-gives-up-rocksdb-copy.md) was fixed later.
