# A second loss of all logs before the salvage lists current copies as a loss

- **Found by:** a model that reviewed [the fix of a similar case](bug-repeated-recover-invents-loss.md), on real processes (2 of 2 runs).
- **Symptom:** All logs are lost. While the salvage of `recover --without-logs` waits, the new logs are lost too. The next listing calls every copy "of unknown age", although all storage nodes
  have kept running and no client could commit. The cluster waits until that is accepted; no row is lost.
- **Cause:** Only the metadata records that a salvage is committed. The second reset loses that metadata, and `make_reset_snapshot` assumes that each earlier salvage was committed.
  The copies then end after the fork of a finished forced recovery, like copies of an abandoned history.
- **Rejected:** The opposite assumption is unsafe. The lost logs may have acknowledged the salvage and later commits, and a copy that this salvage had abandoned would then count as exact and could displace current rows.
- **Fix:** The register stores the [accepted plan](../recovery-plan.md), so `SalvageSources` can tell that the first one was never applied.
- **Tests:** `SecondLossOfTheLogs.*`.
