# A full store never shrank

- **Found by:** a model that tested the code.
- **Symptom:** `backup start --retention` failed with ENOSPC, and no object was ever deleted.
- **Cause:** The command and all steps of retention needed a write, and ages counted from the frozen end of the window.
- **Fix:** The probe accepts `disk_full`. Retention runs beside the writer, counts the stall, and in a full store deletes before a manifest says so, beginning with the oldest manifest. A ballast object was rejected, because another writer can take its space, and existing stores have none.
- **Test:** `FullBackupStore.*`. Seeds fill the store.
- **Cost:** If the store stays full after the deletion, its newest manifest names windows that the status omits, and `backup verify` reports their objects. An S3 server must answer 507 or `QuotaExceeded`.
