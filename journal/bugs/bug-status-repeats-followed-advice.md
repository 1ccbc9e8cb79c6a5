# `status` advised `force-coordinators` after that command had succeeded

- **Found by:** models that tested restores. Repeating the command lost nothing.
- **Symptom:** While the recovery waited for logs or recruits, `status` still showed the error that had asked for the forced change.
- **Cause:** An attempt's error stayed until the next attempt failed.
- **Fix:** The error is cleared when an attempt starts a later phase than the one that failed. One of the same phase stays for that phase's timeout of 5 s.
- **Test:** `StaleCoordinator.StatusStopsAdvisingAForcedChangeThatHasSucceeded` failed before the fix.
- **Cost:** `last_error` of a finished recovery is more often empty. The controller's log has each error.
