# `recover` from old disks removed a later tenant without naming it

- **Found by:** a model that tested restores, twice.
- **Symptom:** Logs and storage nodes returned to disks from before the creation of a tenant. The listing named all older tenants, and the acceptance removed the new one.
- **Cause:** The forecast fetched the tenants that running nodes remember only after a reset of the metadata, and only from the controller and from storage nodes.
- **Fix:** It always fetches them, from the running node that has followed the metadata furthest. The listing names each one that neither the logs nor a copy know as removed.
  The loss of later commits also says that it removes any later tenant.
- **Tests:** `LossForecastOfOneGroup.Names*` and `test_listing_names_the_tenant_that_old_disks_remove`.
- **Cost:** A message, `node.list_known_tenants`, and a field of the listing. If the best node runs 0.2.0 or hangs, the forecast takes up to 2 s longer and uses the controller's tenants.
- **Limit:** If every node has restarted, none knows the tenant. See [the limit of possible losses](bug-recover-omits-possible-loss.md).
