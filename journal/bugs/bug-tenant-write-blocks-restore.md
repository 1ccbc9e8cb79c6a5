# One tenant's commit made the cluster's backup unrestorable

- **Found by:** a model that tested the code.
- **Symptom:** After a C++ client had cleared `""` to `\xff\x80`, every restore of the cluster failed, although `backup verify` passed.
- **Cause:** Only the client refused reserved keys. The replayed clear removed the restore's own fingerprint.
- **Fix:** The commit proxy accepts reserved keys and absolute deadlines only in staging tenants. A restore drops reserved keys and clips its clears, so existing backups restore.
  The other checks that only the client made: a tenant credential could conflict with all tenant names by sending an empty list, and could set `ignores_salvage`. Both are now checked.
  Conflict ranges above `\xff`, `is_known_committed` and the retry counts affect only the sender's tenant. A false `transaction_count` lengthens the pacing only to its maximum.
- **Tests:** `Scope.OnlyARestoreWritesReservedKeysOrAbsoluteDeadlines`, `Scope.TenantCredentialCannotConflictWithTenantNames`, `ReservedKeys.RestoreOmitsThem`.
- **Cost:** None: the test of each key replaces an earlier one.
