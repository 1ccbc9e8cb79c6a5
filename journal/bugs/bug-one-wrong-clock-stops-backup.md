# One wrong clock stopped a backup

- **Found by:** a model that tested the code.
- **Symptom:** With one of three coordinators down and another 5 s ahead, no manifest was written.
- **Cause:** Each manifest waited for a sample with an exact time.
- **Fix:** A sample may be an estimate, from the elapsed time. It ends a manifest and gives ages, but selects no version.
- **Tests:** `BackupWithWrongClocks.AnUncertainMedianStopsNoManifest`.
- **Cost:** None.
