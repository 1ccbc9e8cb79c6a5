# A read-only credential blocked a tenant's queue

- **Found by:** a model that tested the code.
- **Symptom:** Consumers found every row claimed.
- **Cause:** A claim needed only the permission to read.
- **Fix:** It needs the permission to write. The client reports the refusal. It first fell back to a plain read, as version 0.4.0 does, but a consumer with `claim_wait_ms` then never waits.
- **Tests:** `Scope.ReadOnlyCredentialCannotCommit`.
- **Cost:** None.
