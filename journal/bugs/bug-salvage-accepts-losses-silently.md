# A salvage emptied ranges, or took them from old copies, without asking

- **Found by:** models that tested the operator's tools.
- **Symptom:** Under `fully replicated`, 4 of 8 tenants were empty although two intact copies had returned; 29 of 60 keys of one commit
  were old; and a team whose members were only down continued from the copy of a former member.
- **Cause:** The planner took the best running copy of each range, however old, and a timeout ended the wait for a better one.
- **Fix:** The ranges of a team that no copy holds at the newest version form a loss, whose id covers the ranges and the versions of their
  best copies. `recover` lists each loss with its tenants, and `--accept-loss` writes the id to the register. Until then the team stays as it is.
  The command now waits for the salvage to commit.
- **Rejected:** Serving the other teams when the logs are old too. The shard map may then be wrong, and an old copy that returns would follow
  the logs. The cluster is down in that case anyway.
- **Tests:** `ForcedRecovery.RangeWithoutACopyWaitsForItsMembers`, `OldCopyServesOnlyOnceItsLossIsAccepted` and
  `TeamAsOldAsTheLogsDoesNotServeBesideANewerOne`. The disaster seeds check that the surviving rows of unlisted tenants are a prefix of the commits.
- **Cost:** A lossy recovery needs a second command. If the logs are old or lost, all teams wait for it. Copies are compared by version, so a
  loss may be listed although no commit wrote to its ranges. New fields in the register and the `Salvage` delta.
