# One connection for each tenant locks the operator out

- **Found by:** a model that retested the fixes.
- **Symptom:** With TLS, `--memory 256MiB` and 2,730 connected tenants, `status` and `credential revoke` failed.
- **Cause:** At the limit, a new group displaced only a group with two or more connections. The lower limit for TLS made it
  reachable.
- **Fix:** The first administrator always displaces a connection.
- **Test:** `ClientLimitsTest.TenantsWithOneConnectionEachYieldToAnAdministrator` fails without it. The script passes.
- **Cost:** None.
