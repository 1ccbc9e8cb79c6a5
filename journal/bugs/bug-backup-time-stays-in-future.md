# A backup's time stayed in the future

- **Found by:** a model that tested the code.
- **Symptom:** After a corrected step, `restore --time` refused recent times, and the lag stayed 0 while the store was unreachable.
- **Cause:** The times of a chain could only rise, and were the wall times themselves.
- **Fix:** The chain has its own rising time, and each sample records its offset from the wall clocks. A chain of 0.4.0 whose time is ahead gets a new offset with its next exact sample. The lag is at least the time since the last manifest.
- **Tests:** `BackupWithWrongClocks.TheTimeAndTheLagReturnAfterABriefStep` and `.TimesOnBothSidesOfLastingStepsAreRestorable`.
- **Cost:** `--time` refuses the moments of a step that is not accepted yet, at most a minute.
