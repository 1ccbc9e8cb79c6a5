# A client stayed denied after it loaded the credential of its recreated tenant

- **Found by:** a model that tested credentials (`recreated_tenant_credential_is_unused`).
- **Symptom:** every write failed with `permission_denied` for the 130 s of the test.
- **Cause:** open connections kept the previous credential, and only `tenant_not_found` invalidated the cached tenant id.
- **Fix:** a reload that changes the tenant id closes the connections and drops the cached ids.
- **Test:** `OutdatedCredential.ClientUsesTheCredentialOfItsRecreatedTenant` fails without either half.
- **Cost:** one reconnection to each node, which the library logs as a warning.
