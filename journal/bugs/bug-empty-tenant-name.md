# Clients could create a tenant that no command can name

- **Found by:** a model that tested the operator's tools, with `empty_tenant_name_is_not_restorable`.
- **Symptom:** The tenant with the empty name could not be restored alone, cloned or deleted by force.
- **Cause:** The commands refuse an empty argument, but the creation accepted it.
- **Fix:** The creation fails with `invalid_tenant_name`. An existing tenant of that name keeps working for clients, and a restore of all tenants keeps it.
- **Test:** `TenantName.MustNotBeEmpty`.
