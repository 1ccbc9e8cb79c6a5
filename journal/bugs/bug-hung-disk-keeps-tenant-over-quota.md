# One hung disk keeps an empty tenant over its storage quota

- **Found by:** a model that tested the clients.
- **Symptom:** 120 s after a clear of all keys, writes still failed with `storage_quota_exceeded`.
- **Cause:** The distributor took the largest size of all replicas. One with a hung disk, or without its stream, never persists
  the clear.
- **Fix:** A reply states the replica's applied and durable versions. It is ignored if another replica is durable through 5 s
  more, and has applied at most 0.25 s less.
- **Test:** `QuotaEnforcement.ClearEndsARefusalAlthoughOneReplicaDoesNotPersistIt` fails without it. On real processes with a hung
  disk, the tenant writes after 5 s.
- **Cost:** Two optional fields. The reply of a 0.2.0 node is never ignored.
