# `status` advised nothing for copies that waited for lost earlier logs

- **Found by:** a model. A simulator test confirmed it.
- **Symptom:** A team returned after all logs of the generation that it needed were lost. It stayed unavailable, and `status` did not name `--without-logs`.
- **Cause:** That advice came from a blocked recovery, and no recovery waits for the logs of an earlier generation.
- **Fix:** While a team is unavailable, `status` names the command for each earlier generation that has a group without a readable log.
- **Test:** `ForcedRecovery.StatusNamesTheCommandForCopiesThatWaitForEarlierLogs`.
- **Cost:** None.
