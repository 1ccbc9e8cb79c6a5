# A failed `backup start` broke the running backup

- **Found by:** a model that tested the code.
- **Symptom:** On a machine without the mount, the command created a second identity, stored its id in the cluster, and failed. The nodes then refused their own store.
- **Cause:** It compared only the URL, and changed the configuration before any node had tried it.
- **Fix:** For a configured URL, it creates nothing and requires the same store id. The distributor's node opens and probes each destination before the change. An undo afterwards was rejected, because an interrupted command would skip it.
- **Test:** `BackupCommands.AStartWithoutTheMountLeavesTheRunningBackupUnchanged`.
- **Cost:** The retention cannot be changed while the store is unreachable.
