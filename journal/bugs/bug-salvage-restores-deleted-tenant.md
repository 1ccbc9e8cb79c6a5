# A salvage brought back a deleted tenant

- **Found by:** a model that tested the operator's tools.
- **Symptom:** After `recover` from old logs, a tenant was listed whose deletion every storage node had applied.
- **Cause:** The planner took the union of the tenants of the metadata and of all copies. So an old stranded copy could also restore deleted
  tenants when the logs were current.
- **Fix:** The tenants are those of the metadata or of the newest copy, whichever is later. Seeds are told of the removals. A newer copy that
  owns no range may lack tenants, so it only adds some; ignoring it failed 5 of 200 disaster seeds.
- **Tests:** `ForcedRecovery.TenantStaysDeletedAlthoughTheLogsAreOld`, `SalvageTest.OldCopyRestoresNoDeletedTenant`.
- **Cost:** None.
