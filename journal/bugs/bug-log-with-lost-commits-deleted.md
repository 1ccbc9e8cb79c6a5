# Logs with lost commits were trimmed or deleted

- **Found by:** a model that tested leads on logs and disks (`lost_commits_are_trimmed`, `last_record_log_is_deleted`).
- **Symptom:** after a recovery from old disks, a current log returned. It was trimmed before its quarantine, or deleted if the lost
  commit was its last record.
- **Cause:** the trim version of the new history exceeds every lost version. And the log was judged by its known committed version,
  which trails the last commit.
- **Fix:** an ended generation is trimmed at most to its end. A recovery lists the restarted logs that reported nothing above the
  recovery version, and one that later shows such a record is quarantined. The tails of a power loss were reported, so they are still deleted.
- **Related:** a log is also judged by its timeline, not only its version. A recruitment deletes no log that has received appends,
  although a controller with an old register may repeat its generation id. A quarantine name that exists gets a suffix; the node used to exit.
- **Test:** `LastCopy.Log*` failed before the fix. `LogWithCommits.*` covers the related cases, and `LastCopy.PowerLossesUnderLoadQuarantineNothing` the bound.
- **Cost:** one log id in the register for each log of such a recovery.
