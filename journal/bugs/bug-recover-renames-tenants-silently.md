# `recover` renamed tenants without saying so

- **Found by:** a model that tested restores.
- **Symptom:** With old logs of the tenant map, `recover` exited 0 and listed nothing. Applications then got `tenant_not_found`, because later tenants were named `recovered-<id>`.
- **Cause:** The command printed only losses that need an acceptance, and a tenant that keeps its rows is none.
- **Fix:** After the salvage, the command prints each tenant with such a name, also from earlier salvages. The name must contain the tenant's own id:
  a model that retested the first version got that line for its tenant `recovered-files`.
- **Test:** `test_forced_recovery_from_an_old_log_keeps_the_newer_rows` failed before the fix.
- **Cost:** One listing of tenants, with a timeout of 5 s.
