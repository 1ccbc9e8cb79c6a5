# An old loss id accepted a later, larger loss

- **Found by:** a model that read `compute_loss_id`. A simulator test and a run on real processes confirmed it.
- **Symptom:** `recover` listed a team's loss while the logs were current. The team's members returned, took commits, and failed again, which left the same best copy.
  The first id then accepted the loss of the later commits too.
- **Cause:** With current logs, the id covered only the team, its ranges and the versions of their best copies. It cannot include the last version of the logs,
  because the recovery that records the acceptance has a later one.
- **Fix:** The register records the last generation in which each suspended team could take commits, and the id includes it. It stays the same through any
  count of recoveries while the team is suspended.
- **Test:** `ForcedRecovery.LossIdExpiresWhenTheTeamResumes`.
- **Cost:** Two optional fields of the team suspension. A controller or distributor of 0.2.0 computes the id as before, so a loss may be listed a second time during an upgrade.
- **Related:** The forecast [listed teams that were not suspended](bug-forecast-loss-id-survives-resumption.md).
