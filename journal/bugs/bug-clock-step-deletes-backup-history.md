# A step of the wall clocks made retention delete recent snapshots

- **Found by:** a model that tested the code.
- **Symptom:** All clocks were 30 days ahead for 8 s. Minutes later retention deleted all but the last snapshot.
- **Cause:** The chain kept the future time, and retention measured ages from it.
- **Fix:** The samples use [the cluster clock](../cluster-clock.md), which skips the steps.
- **Tests:** `BackupWithWrongClocks.NoForwardStepMakesRetentionDelete`.
- **Cost:** Three fields of a time sample, which are absent or small while the clocks agree.
