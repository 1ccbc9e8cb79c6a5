# Repeated scans evicted another tenant's popular rows

- **Found by:** a model that tried other databases' bugs (`scans_evict_hot_rows`).
- **Symptom:** 84 to 93% misses after four exports, from none.
- **Cause:** The history of misses ignored their size, so it admitted every page of the second export.
- **Fix:** [Admission by reuse distance](../scan-resistance.md).
- **Tests:** `RowTableBesideScans.*`.
