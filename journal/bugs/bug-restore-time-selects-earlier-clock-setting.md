# A restore to a time selected an earlier setting of the clocks

- **Found by:** a model that tested the code.
- **Symptom:** After a backward correction of 20 s, `restore --time` exited 0 and omitted the 20 s before that time.
- **Cause:** The estimated samples did not record what the wall clocks showed, so only the exact sample from before the correction matched.
- **Fix:** The chain records the times that the clocks showed during each step, and `--time` refuses them.
- **Tests:** `BackupWithWrongClocks.ATimeAfterABackwardStepSelectsNoEarlierSetting`.
- **Cost:** Those times are refused for the earlier setting too.
