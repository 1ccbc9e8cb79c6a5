# One unreadable object stopped the audit, or the whole backup

- **Found by:** a model that tested the first version of the audit.
- **Symptom:** With EIO on one recent object, the window stayed listed, and no later loss was found. With EIO on the oldest catalog, no manifest was written after the manager's next start.
- **Cause:** Only a missing or corrupt object counted as lost. The audit repeated any other error without a limit, and a session required the check of the oldest manifest to succeed.
- **Fix:** `Repository::read_object()` reports an object as damaged after eight `io_error`s with a readable identity, for the audit, the verification and restores alike. The audit does the same after 30 other failures. A session waits at most 2 s for the oldest manifest.
- **Test:** `BackupLoss.AnObjectThatKeepsFailingCountsAsLost` and `ANewManagerWritesAlthoughTheOldestObjectIsUnreadable`.
- **Cost:** Objects that are unreadable for a while, with the identity readable, are unlisted and cause a snapshot. Retention keeps them.
