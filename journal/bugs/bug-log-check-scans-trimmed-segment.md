# The simulator's log check reported damage in a trimmed segment

- **Found by:** the seed 740000572 at 69157a11.
- **Symptom:** `after its fence reply, a log is unusable`, for a restarted log that had reported no damage.
- **Cause:** The check was wrong. The log had received a trim past the damaged segment, so it did not verify it. The check scanned the durable files before that segment's deletion had reached them.
- **Fix:** After damage, the check applies the received trim to its copy of the files, and scans the remaining segments.
- **Failed try:** A second check after 5 s. A reviewing model noted that a restart or the log's deletion would cancel it.
- **Limit:** A second reviewing model noted that the check also excuses those segments if the log has restarted and forgotten the trim. No reader needs their versions.
- **Test:** That seed passes at 69157a11 with only this change.
