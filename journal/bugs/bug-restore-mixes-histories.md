# Running clients mixed two histories after a restore

Covers `restore_mixes_histories`, `restore_lowers_versions` and `restore_hangs_commit`.

**Found by** a model that tested the operator's tools.

**Symptom.** After a restore from snapshots, one transaction read rows of both histories, a client read older data without an error, and a commit
in flight never ended.

**Cause.** Storage served a read version within a recovery's jump. The client silently forgot its highest version when the versions fell, and its
outcome lookup waited for an expiry version that was days ahead.

**Fix.** Storage refuses a lost read version with `transaction_too_old`. Views list the skipped versions. A client that has seen one of them, or gets a
lower read version than it has seen, fails with `history_diverged` until the database is opened again. Its unresolved commits fail with error 1022.

**Tests.** `RestoredCluster.*`. They replace `ServesARunningClient`, which required the silent continuation.

**Cost.** Applications must reopen the database after a restore or a lossy recovery, even if the lost versions held no commit. Clients of 0.2.0 get
only the protection of storage.
