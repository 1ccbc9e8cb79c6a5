# A read of a time to live missed a replaced tenant

- **Found by:** a model that wrote a test of a cluster restore.
- **Symptom:** After a tenant was deleted and created again, a client's reads of `ttl_ms/` failed with `tenant_not_found`, until another kind of request had renewed its cached id.
- **Cause:** That read alone returned the server's error without `Attempt::translate_error`.
- **Fix:** It calls that function, so the transaction is retried with the new id.
- **Tests:** `BackupWithWrongClocks.ADeadlineKeepsItsTimeInAnotherCluster`, whose restore replaces `default`.
- **Cost:** None.
