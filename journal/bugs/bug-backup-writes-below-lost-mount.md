# A backup wrote below a lost mount

- **Found by:** a model that tested the code.
- **Symptom:** After a mount had vanished for 5 s, the status showed one healthy window whose restore failed with `file_not_found`.
- **Cause:** The manager and the workers read the store's identity only once.
- **Fix:** `Repository` reads it before each creation, and again after that of a manifest. Retention reads it before each batch of deletions.
- **Test:** `BackupLoss.NothingIsWrittenBelowALostMountAndTheWindowContinues`, `AMountThatVanishesBetweenAnyTwoRequestsLeavesOnlyRestorableWindows` and `AnotherStoreAtTheUrlIsNeitherWrittenNorDeleted`. Seeds unmount the store.
- **Cost:** Four more round trips to the store in each second's manifest, besides its two writes. A request that has passed the check can still leave one unused file below the mount. With a mount that changed every 0.1 to 1 s, one manifest still followed a hole, which the audit then unlisted.
