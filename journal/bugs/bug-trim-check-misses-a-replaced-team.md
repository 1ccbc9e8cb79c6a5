# The simulator's trim check misses a team that `recover` has replaced

- **Found by:** seed 620002759, as "trims through a version which 0 members of team 6 have".
- **Cause:** The check was wrong, not the trim. Team 6 owned no shard yet when a lossy recovery replaced it. `StorageInvariants` stopped checking a team after a committed `RemoveTeam`,
  but not after a `Salvage`, which removes its `abandoned_teams` by the same code.
- **Fix:** Both changes end the check of that team. `CopyInvariants` and the row checks still cover its ranges.
- **Test:** `TrimCheck.LossyRecoveryEndsTheCheckOnlyForTheTeamsThatItRemoves`.
