# An outdated view made a team give up its current copies

- **Found by:** a model that tested the core (`stale_view_discards_team`, `stale_view_after_long_partition`).
- **Symptom:** after a partition and a crash, all members of a team joined their former team and quarantined their copies. `recover` then emptied the ranges.
- **Cause:** a restarted node accepted any peer's view. An old view lacks the copy's timeline, as one after a loss of history does, so
  the node obeyed metadata from before it had joined its team.
- **Fix:** a node ignores a relayed view below its recorded generation. A diverged copy obeys the metadata only once that has reached a new read version.
- **Related:** after a power loss, a new team waited forever if every member still held an earlier team's copy. Only a copy that may hold lost commits now prevents the replay.
- **Test:** `OutdatedView.*`, `NewTeam.*` and `LastCopy.RestartedNodeIgnoresThePreviousGenerationOfAPeer` failed before the fix.
- **Cost:** one read version for each diverged copy.
