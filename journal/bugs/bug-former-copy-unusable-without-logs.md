# After a loss of the logs, a salvage gave up a former copy

- **Found by:** a model that retested the use of [former copies](bug-quarantined-former-copy-unusable.md), in 2 of 2 runs.
- **Symptom:** The node with the former copy also has the only newest copy of its current team. `recover --without-logs` listed the former rows as empty, and further nodes did not change that.
  Accepting the loss emptied them. The files stayed in quarantine.
- **Cause:** A node seeds one team, and nothing replicates until all losses are accepted.
- **Fix:** The salvage [waits](bug-second-former-copy-is-ignored.md), and `recover` tells the operator to copy the directory to a storage node that is in no team. That node then seeds the rows.
- **Test:** `FormerCopyChoice.WaitsForASpareIfItsNodeHasTheOnlyCopyBeyondTheLogs` replaces the expected failure, which asked for a choice without a free node.
  On real processes, the acceptance exits 1. After the directory is copied, `recover` keeps 12,000 of 12,000 rows (one run).
- **Cost:** The whole cluster stays unavailable until the operator copies the directory, or moves it away.
- **Limits:** The cluster does not transfer the copy itself. Committing the salvage with only those ranges deferred would need a team without members, on which the team planner asserts.
