# `verify` took 30 s to refuse a tenant's credential

- **Found by:** a model that tested the commands.
- **Cause:** the listing of the shards was repeated after any error, until `--timeout`.
- **Fix:** `permission_denied` ends it.
- **Test:** `test_tenant_credential_cannot_administer`, with a timeout of one day.
- **Cost:** none.
