# `recover` gave up logs on an outdated list of losses

- **Found by:** a model that read the salvage.
- **Symptom:** Storage nodes failed after the listing, for example while the recorded recovery waited for log nodes. The recovery gave up the
  logs, and listed the loss of those nodes only afterwards.
- **Cause:** Only the command compared the forecast with the accepted ids, once, before its request.
- **Fix:** The recovery repeats the forecast from its own recovery point before both writes that give up logs: the record of the request, and the new
  generation. It waits while a loss is not accepted, and `status` and the command name it. The register carries that duty to the next controller.
  A command that times out now prints the losses that the salvage has reported so far.
- **Tests:** `LossForecast.RequestIsRefusedIfATeamFailsAfterTheListing` and `LossForecastOfOneGroup.RecordedRecoveryKeepsTheLogs*`.
- **Cost:** One field in the request and one in the register, which a controller of 0.2.0 ignores. A recorded recovery may need a second decision.
- **Left open:** A storage node can fail between the new generation and the commit of the salvage, about 30 s later (`storage_fails_during_salvage.py`).
  Its ranges wait for it or for an acceptance, but returning logs are not read. The salvage commits through the new generation, so the two cannot be one write.
- **Failed attempt:** A model let the cursors of storage nodes ignore `last_readable_version`, so that they keep asking the logs that were given up. In the second test below,
  the same loss was still listed. The generation of omitted logs ends at the recovery version, and the timeline records everything after it as lost, so no cursor requests those versions.
  Reading them needs a replay outside the recorded history, which must also decide which of the returning logs' versions were committed, and revive metadata that was reset. That is no small change.
  A longer wait before the generation would shorten the interval, but not close it.
- **Why no small fix remains:** Some write gives up the logs, and a team can fail just after it, so no listing can cover every loss. If that write were the salvage, a team that failed
  just after the salvage would lose the same rows. Moving the 30 s wait before the generation would only shorten the interval in which the command reports such a failure.
  The late loss still needs its own id. Only reading logs that were given up would save more commits.
- **Tests of the open case:** Both are in `LossForecastOfOneGroup`. `TeamThatFailsBeforeTheSalvageServesAgainWhenItReturns` shows that the returning team serves its last commit without an acceptance.
  `ReturningLogsAreKeptIfATeamLosesItsDisksBeforeTheSalvage` showed that the returning logs keep their records, also after the acceptance.
  The next plan now [reads those logs](../recovery-plan.md#losses-after-the-acceptance).
