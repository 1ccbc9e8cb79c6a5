# A returned machine made `recover` require the loss of a team that was only down

- **Found by:** a model that tested the fix of `bug-staggered-restore-drops-logged-commits.md` (3 of 3). No release has this bug.
- **Symptom:** A machine had died, and was drained and replaced. After a power loss, it booted while one log disk was lost and one of two teams was down.
  `recover --accept-data-loss` listed that team as a loss and changed nothing, so the other team stayed unavailable too.
  With the proposed `--accept-loss`, the outdated copy replaced the team, and 268 tenants lacked acknowledged commits (1 run).
- **Cause:** The outdated copy was the team's only registered one, so the recovery reinstated its generation, with a gap. The forecast counted that gap as logs
  that the recovery gives up, although the absent members had passed it.
- **Fix:** The copy of a node with a finished drain reinstates nothing. A machine can also be replaced without a drain, so the gap counts as a team's loss only if
  all its members have described their copies. Otherwise the recovery proceeds, and the salvage defers the team.
- **Tests:** `ReturnedMachine.ForcedRecoveryNeedsNoLossIdForATeamThatIsDown`, with and without a drain.
- **Cost:** If a member is absent after a restore from snapshots, the salvage lists the loss instead of the forecast.
- **Limits:** The salvage still offers the outdated copy for the deferred team, with its age, as it does without a reinstatement.
  A machine that was replaced without a drain still reinstates its generation, which `status` calls needed until the team returns.
