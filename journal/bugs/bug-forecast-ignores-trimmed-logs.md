# `recover` listed too small a loss for copies that the logs had trimmed

- **Found by:** a model that tested a restore from snapshots of different instants. It saw a loss of 17 s only after it had accepted one of 0.4 s. A second run on real processes listed 7 s, and then 64 s.
- **Symptom:** The forecast listed a team as ending where the running logs end. After the acceptance, the salvage listed it again, at its much older snapshot.
  The second loss still needed an id, but the first acceptance had given up the current logs, which an operator who knew the whole loss could have waited for.
- **Cause:** The forecast assumed that the logs supply every version of a generation. A restarted storage node has no view during a blocked recovery,
  so it has not asked the logs, and does not describe its copy as stranded.
- **Fix:** The forecast reads each open copy's stream from the running logs, as that copy would. A copy whose position is trimmed ends there.
- **Test:** `LossForecastOfOneGroup.ListsTheWholeLossOfCopiesBelowTheTrimmedVersion`.
- **Cost:** One concurrent read per copy, and at most 1 s, in a forecast that surveys the copies.
- **Left open:** A position counts as retained if no log answers in that time. Only the generation that holds the position is checked.
