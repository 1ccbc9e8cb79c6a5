# A process reloaded a revoked credential, or one of another cluster

- **Found by:** a model that tested credentials (`revoked_credential_is_loaded`).
- **Symptom:** after a rollback restored a revoked `node.pem`, no new client could connect.
- **Cause:** `TlsContext::reload` consulted no revocations, and verified the certificate only against the authorities of the new file.
- **Fix:** it refuses a revoked replacement, and one that neither lists a previous authority nor is signed by one.
- **Tests:** `RevokedReplacement.*` and `CredentialReload.RefusesAnotherAuthorityUntilItIsTrusted` fail without the fix.
- **Cost:** a change of the authority without the documented overlap needs a restart.
