# A member that cannot reopen its engine counts as healthy

- **Found by:** a model that retested the fixes.
- **Symptom:** After `ENOSPC` at a sync of the MANIFEST, it held the logs beside an idle spare until all growth failed.
- **Cause:** While it waited for space it had neither a replica nor a rebuild, so it reported no stall.
- **Fix:** That wait counts as a rebuild without progress.
- **Test:** `StalledMember.EngineThatCannotReopenIsReleased` fails without it. The script passes.
- **Cost:** None.
