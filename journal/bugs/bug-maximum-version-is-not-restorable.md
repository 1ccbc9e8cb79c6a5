# A backup above version 2^62 was not restorable

- **Found by:** a model that tested the code.
- **Symptom:** After `advance-version` to its maximum, a restore into another cluster wrote all rows and then failed.
- **Cause:** The restore had the command's limit, which the source's versions had passed.
- **Fix:** The controller accepts up to 1.5 times that limit, and only the command keeps the lower one.
- **Tests:** `RestoreLeases.ABackupAboveTheMaximumOfAdvanceVersionIsRestorable`.
- **Cost:** None.
