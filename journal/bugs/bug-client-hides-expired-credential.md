# The library did not name an expired credential

- **Found by:** a model that tested the operator's tasks, with `client_hides_expired_credential`.
- **Symptom:** Opening a database failed with error 2107 and no cause.
- **Cause:** The C API returns only the number of an error.
- **Fix:** The library prints why it cannot load a credential on stderr.
- **Test:** `test_expired_credential_is_named_on_stderr`.
