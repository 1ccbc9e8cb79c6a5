# A second forced recovery before the salvage listed a loss that did not exist

- **Found by:** a model that tested 3d3da3c on real processes (`repeated_recover_invents_loss.py`). It is a regression of [that fix](bug-salvage-ends-below-forecast.md).
- **Symptom:** All logs were lost, and every storage copy was current. The operator interrupted `recover --without-logs` while the salvage waited, and repeated it.
  It listed a loss of 39146217 s, and the cluster stayed unavailable. Each repetition changed the id of the loss.
- **Cause:** The second forecast gave up no logs, so it surveyed no copy and returned the recovery version as the newest version. That version follows the version jump of the first
  forced recovery. The salvage compared it with row versions from before the jump.
- **Fix:** Such a forecast sets no lower bound. The salvage still uses the fork version of the first forced recovery and the versions of all forecasts that surveyed the copies.
- **Test:** `LossForecastOfOneGroup.RepeatedRecoveryBeforeTheSalvageRequiresOnlyTheFirstForecast` fails without the fix. It also checks that the salvage still waits for the newest copies
  after the repetition. The script passes, also with `ENDING=accept`.
- **Cost:** None.
