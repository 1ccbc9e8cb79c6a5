# Persisting a commit of many range clears exceeded the memory limit

- **Found by:** the model that fixed `bug-row-table-budget.md`.
- **Symptom:** commits of 350,000 range clears took a storage node of 256 MiB to 263 to 271 MiB.
- **Cause:** the peak came while the version was being persisted, when none of its rows is evictable. Its ranges moved into a doubling vector of 64 bytes for each,
  each deleted key was queued twice as a string, and the sorted batch grew by doubling too.
- **Fix:** the bounds of ranges and the deleted keys are packed (`KeyQueue`, `KeyRangeList`), and the sorted batch is allocated once. Three runs peaked at 229, 239 and 242 MiB.
- **Test:** `RowTableMemory.BatchOfManySmallClearsTakesNoMoreMemoryThanTheirVersion` fails without the fix. It checks the row table's own count and the capacity of the sorted batch,
  not the packing of the batch's ranges or the resident size. No process test has the first workload, whose peak varies too much: three more runs gave 214, 217 and 247 MiB.
- **Cost:** one more copy of the bounds at expiry; not measured.
- **Remaining:** commits near both limits of a transaction, with 399,000 clears, 8.4 MB of bounds and no conflict ranges, still peaked at 265 and 289 MiB
  (`tests/known_issues/scripts/many_clears_exceed_memory.py`). The row table counts 187 MiB for one such version, with two rows, a revision and two changes for each clear.
  A remedy needs a form of range clear without rows at its bounds.
- **Failed try:** in a run that peaked at 294 MiB, the resident size rose by 45 MiB within 0.7 s, probably as a batch listed its ranges. With one exactly sized list in the native engine instead of two growing ones,
  six runs still peaked at 278 to 281 MiB, so that change was dropped.
