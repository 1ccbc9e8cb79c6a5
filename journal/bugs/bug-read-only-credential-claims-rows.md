# A read-only credential blocked a tenant's queue

- **Found by:** a model that tested the code.
- **Symptom:** Consumers found every row claimed.
- **Cause:** A claim needed only the permission to read.
- **Fix:** It needs the permission to write. A read-only client with `skip_claimed` gets a plain read.
- **Tests:** `Scope.ReadOnlyCredentialCannotCommit`.
- **Cost:** None.
