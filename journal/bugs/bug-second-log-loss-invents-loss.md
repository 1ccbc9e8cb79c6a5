# Open: a second loss of all logs before the salvage lists current copies as a loss

- **Found by:** a model that reviewed [the fix of a similar case](bug-repeated-recover-invents-loss.md), on real processes (2 of 2 runs).
- **Symptom:** All logs are lost. While the salvage of `recover --without-logs` waits, the new logs are lost too. The next listing calls every copy "of unknown age", although all storage nodes
  have kept running and no client could commit. The cluster waits until that is accepted; no row is lost.
- **Cause:** Only the metadata records that a salvage is committed. The second reset loses that metadata, and `make_reset_snapshot` assumes that each earlier salvage was committed.
  The copies then end after the fork of a finished forced recovery, like copies of an abandoned history.
- **Not attempted:** The opposite assumption is unsafe. The lost logs may have acknowledged the salvage and later commits, and a copy that this salvage had abandoned would then count as exact and could displace current rows.
  A sound fix records the salvage in the register before the proxies admit a commit, which adds a step to each salvage and must allow for controllers of 0.2.0. The present listing only overstates the loss.
- **Test:** `KnownIssueOfForecast.SecondLossOfTheLogsListsCurrentCopies`, an expected failure.
