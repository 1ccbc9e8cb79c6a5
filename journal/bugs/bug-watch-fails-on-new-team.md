# A watch failed with the error of one replica

- **Found by:** a model that tested leads on storage (`watch_fails_on_new_team`).
- **Symptom:** about 30 of 6,000 watches in an existing tenant failed with `tenant_not_found` while a new team formed.
- **Cause:** a new member serves a fetched range before it knows all tenants, and a watch ended at any permanent error, `io_error` too.
- **Fix:** watches use the classification of reads. After `tenant_not_found` they locate the shard again, and the proxy decides
  whether the tenant exists.
- **Test:** `WatchReplicaError.MovesTheWatchToAnotherReplica`.
- **Cost:** a watch in a deleted tenant fails two round trips later.
