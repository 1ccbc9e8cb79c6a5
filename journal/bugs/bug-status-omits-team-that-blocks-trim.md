# `status` and the metrics omitted a team that blocks the trim of full logs

- **Found by:** a model that read the retention rules.
- **Symptom:** the team's writes failed with `disk_full`, but no problem of `status` said so, `cluster_full_teams` was 0, and so `GrowthRefused` stayed silent.
- **Cause:** both checked only the refusals for the team's own disks, and not `Team::is_blocking_trim`.
- **Fix:** `status` has a problem with the remedy, and the metric counts the team.
- **Test:** `SlowRebuild.IsNotNeededByTwoAbsentMembersWhoseTeamRefusesGrowth`.

**Cost:** Not measured.
