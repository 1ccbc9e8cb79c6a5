# A drain approved a dead member with a damaged, newer copy

- **Found by:** a model that retested the fixes of drains (3 of 3).
- **Symptom:** After a restore, the member with the only copy of later commits returned with a damaged MANIFEST, and died during its rebuild. `drain` approved its wipe.
- **Cause:** A node reported possibly lost commits only for a stranded copy, although it would also quarantine a damaged one.
- **Fix:** It reports them for both.
- **Test:** `DrainAfterRestore.MemberThatFailsWhileItReplacesItsDamagedNewerCopyBlocksIt` fails without it.
- **Cost:** Such a drain waits until a node runs at that address.
