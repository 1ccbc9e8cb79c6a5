# `backup stop` exited 0 without the last commits

- **Found by:** a model that tested the code.
- **Symptom:** With the directory absent, it waited 10 s and reported success. A start soon after a stop also continued the window, against the manual.
- **Cause:** It ignored the result of its wait, and did not wait for a snapshot pass at all.
- **Fix:** It waits for a pass too, stops only the run that it has seen, and fails with `not_restorable` unless the window has reached its first read version. A manifest records its `run_id`, and another one is a gap.
- **Test:** `BackupCommands.AStop*`.
- **Cost:** It still stops the backup when it fails, because a lost store must not block a new backup.
