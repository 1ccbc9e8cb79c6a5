# Reads of the tenant map ignored the options that hide a transaction's own writes

- **Found by:** a model that tested the clients (3 of 3, without a fault).
- **Symptom:** With `read_your_writes_disable` or `snapshot_ryw_disable`, a cleared entry of the map read as absent.
- **Cause:** Only the reads of ordinary keys consulted those options.
- **Fix:** Both kinds of read use `TransactionOptions::are_writes_visible`.
- **Test:** `test_tenant_map_reads_can_ignore_own_writes` failed before the fix.
- **Cost:** None.
