# A salvage lost commits without a listing if the newest copies failed after the forecast

- **Found by:** a model that read the salvage while it worked on `storage_fails_during_salvage.py`. A simulator test and a run on real processes confirmed it.
- **Symptom:** The logs and two members of each team were old, and one member was current, so `recover` listed no loss. That member failed once the new generation
  existed. The salvage served the old rows, and the member's return did not restore the commits.
- **Cause:** The salvage took the newest version from the nodes that ran at that moment. It did not know which version the operator had been promised.
- **Fix:** The timeline of a forced recovery records the newest version of its last forecast. Copies below it are a loss, so the cluster waits for the member or for an acceptance.
- **Tests:** `LossForecastOfOneGroup.SalvageWaitsIfTheNewestCopiesFailAfterTheForecast` and `LossOfTheNewestCopiesAfterTheForecastCanBeAccepted`.
- **Cost:** An optional field of the timeline, which a distributor of 0.2.0 ignores, and one of the forecast. If the only node with the newest version restarts before
  that version is on its disk, all ranges are listed, even if that version had no commit.
- **Left open:** Logs that return at that point are [not read](bug-recover-check-is-not-atomic.md).
