# A kept retired log stops writes while a team is down (open)

- **Found by** a model that tested the [check before a retired log's deletion](bug-restore-deletes-log-that-storage-needs.md), whose cost this is (4 of 4).
- **Symptom.** One of two teams is down, and a recovery needs a returned log node whose disk is below the reserve only because of its retired log.
  Writes to the other team fail with `disk_full`. `status` advises freeing space, and does not name that log.
- **Cause.** The node keeps the log until a member of each team confirms its commits.
- **Not fixed.** Skipping the check at low space would delete the last copy after a restore. Starting a member of the team, or freeing space, ends the wait.
- **Rejected, by reasoning.** [Spilling](../spilled-streams.md) the absent team's stream and deleting the rest, or ignoring a team that is younger than the log. A shard may have moved to that team from one that confirms.
  After a restore of snapshots of different ages, an older copy of the former owner and its stream in this log may then be the last source of those rows.
- **Test.** `absent_team_keeps_log_space_low`, an expected failure.
