# Far above the tombstone budget, any clear is written row by row

- **Found by:** a model that retested the fixes.
- **Symptom:** After an upgrade or with a lower `--memory`, one clear of 16 million rows took a 256 MiB node to 644 MiB, and
  delayed a neighbor for 28 s.
- **Cause:** The size from which a clear gets a range tombstone doubled up to 32 times.
- **Fix:** It doubles at most 10 times, and is at most 16 MiB.
- **Test:** `TableMemory.LargeClearGetsARangeTombstoneFarAboveTheBudget` fails without it. The script passes, at 232 MiB and 0.1
  s.
- **Cost:** Above the budget, tombstones can again grow, by 1/8,192 of the cleared bytes, or more with long bounds.
