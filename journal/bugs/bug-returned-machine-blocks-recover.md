# A returned machine made `recover` require the loss of a team that was only down

- **Found by:** a model that tested the fix of `bug-staggered-restore-drops-logged-commits.md` (3 of 3). No release has this bug.
- **Symptom:** A machine had died, and was drained and replaced. After a power loss, it booted while one log disk was lost and one of two teams was down.
  `recover --accept-data-loss` listed that team as a loss and changed nothing, so the other team stayed unavailable too.
  With the proposed `--accept-loss`, the outdated copy replaced the team, and 268 tenants lacked acknowledged commits (1 run).
- **Cause:** The outdated copy was the team's only registered one, so the recovery reinstated its generation, with a gap. The forecast counted that gap as logs
  that the recovery gives up, although the absent members had passed it.
- **Fix:** The gap counts as a team's loss only if a ready member has described its copy. Otherwise the recovery proceeds, and the salvage defers the team.
  A first version [required all members](bug-absent-member-skips-loss-forecast.md) and [ignored drained nodes](bug-drained-copies-lose-logged-commits.md), which lost commits.
- **Tests:** `ReturnedMachine.ForcedRecoveryNeedsNoLossIdForATeamThatIsDown`, with and without a drain.
- **Cost:** If a whole team is absent after a restore from snapshots, the salvage lists the loss instead of the forecast.
- **Limits:** The salvage still offers the outdated copy for the deferred team, with its age, as it does without a reinstatement.
  The returned machine still reinstates its generation, which `status` calls needed until the team returns.
