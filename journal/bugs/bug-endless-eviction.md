# Eviction could run without end

- **Found by:** the model that fixed full disks, in seed 738 at 0a496dc. No release had the bug; it came with the fix in `bug-pinned-row-memory.md`.
- **Symptom:** the seed stayed in `MemoryManager::evict_rows` for 10 minutes of CPU time, and simulated time did not advance.
- **Cause:** eviction stops after a number of sweeps. A slice that ended exactly at the last row restarted at the first without counting a sweep.
- **Fix:** `RowTable::evict` completes the sweep in that case too.
- **Test:** `RowTableMemory.SweepThatEndsWithItsSliceIsCounted` fails without the fix.
- **Cost:** none.
