# A cluster from disk snapshots took over the backup of its original

- **Found by:** a model that tested the code.
- **Symptom:** A test of the snapshots wrote to the original's URL, whose restore then returned the rows of the copy. After a second restore of the same snapshots, the backup never resumed, and `status` was silent.
- **Cause:** Any descendant incarnation could continue the chain, and no other one.
- **Fix:** `check_chain_ownership()` suspends the backup after a marked restore. `backup start` watches the store for 20 s, and then permits one takeover of exactly the manifests that it has seen.
- **Test:** `BackupOwnership.*` and `BackupOwnershipRule.*`.
- **Cost:** A real restore of snapshots needs one more command.
