# A lossy recovery dropped readable rows of a damaged native copy

**Found by** the loss oracle: 12 of 600 seeds of `--scenario lost-disks --engine native`.

**Symptom.** `recover` listed and dropped rows that the last copy could read. The quarantined copy kept them.

**Cause.** The key list of an upper run lets the native engine read the rows of other runs that lie between two rows of a damaged block. `ReadableRowScan`
found the end of an unreadable range by probing at doubling distances. That assumes that damage is one contiguous range, so it passed those rows.

**Fix.** `Engine::scan_to_unreadable_range()` returns the keys that a failed read leaves unknown. The native engine takes them from the cursor that failed: one
listed key or prefix, the rest of a block, or the rest of a section, and never beyond the cleared range of a newer run. RocksDB keeps the probes.
One block now yields a range for each row, so a copy with over 1,000 ranges is no longer refused: the ranges with the fewest readable bytes between them merge.

Two reads could also fail on bytes that they did not need: a read-ahead that included a bad sector, and the block that a cursor loads after 16 hidden rows.
Both now fall back to the exact read.

**Tests.** `UnreadableRange.*`. The 600 seeds pass, and ordinary seeds now damage native copies in over half of their `lost-disks` runs with damage.

Seed 67, which lost rows with the native engine on an early build, is of another kind: it runs the scenario `restore`, which damages no table. It passes on the
parent of this fix, and 300 seeds of that scenario pass with the native engine.
