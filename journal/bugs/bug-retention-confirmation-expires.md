# A stalled read let a replaced manager delete a backup's manifest

- **Found by:** a model that read the retention; reproduced in the simulator.
- **Symptom:** On a full store, a read of `identity` stalled. Meanwhile the manager was isolated, and the retention raised. The manager then deleted the oldest restorable versions.
- **Cause:** It asked the cluster for its confirmation first, and then made requests to the store that have no time limit.
- **Fix:** Both reads of the store now precede the cluster's confirmation.
- **Test:** `FullBackupStore.AManagerThatIsIsolatedDuringAStalledReadDeletesNothing`.
- **Cost:** None.
- **Limit:** A deletion that itself stalls still takes effect, because a store has no fence for it. It was correct when it was sent.
