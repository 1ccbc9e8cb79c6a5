# After staggered snapshots, `recover` listed intact rows as lost and refused the acceptance

- **Found by:** a model that tested restores.
- **Symptom:** `recover` said that no node held the rows, although three copies ran. `--accept-loss` was refused, and the team stayed unavailable.
- **Cause:** All logs of an earlier generation ended before its successor began. Only `--without-logs` recorded that, so the copies waited without limit.
- **Fix:** Every forced recovery records the end of an earlier group whose logs have all answered undamaged. If one is absent, the listing names the
  waiting copies and `--without-logs`.
- **Test:** `ForcedRecovery.CopiesDoNotWaitForVersionsThatAllEarlierLogsLack`.
- **Cost:** A forced recovery takes 1 s longer while an earlier generation is retained. One field in the loss report.
- **Left open:** `status` does not advise `recover` for such a team.
