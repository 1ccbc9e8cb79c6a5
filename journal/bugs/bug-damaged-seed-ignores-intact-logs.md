# A salvage of a damaged copy omits commits that intact logs hold (open)

- **Found by** a model that retested the [salvage of damaged copies](bug-sole-damaged-seed-is-unusable.md), in 2 of 2 runs. Before that change, the copy supplied no row.
- **Symptom.** The last copy has damaged blocks, and all logs are intact. `recover` lists the commits of the last 18 to 24 s as lost for all tenants.
  After the acceptance, tenants without any damage also have old values and deleted rows.
- **Cause.** The node describes the copy as stranded at its durable version. Nothing replays the team's stream onto the readable ranges.
- **Workaround** (one run). Restart the node, wait 40 s so that it persists the stream, and run `verify` before `recover`.
- **Fix.** None was tried. The node could follow the stream with a copy of its readable rows before the salvage surveys it.
- **Test.** `DamagedSeedKnownIssue.SalvageOmitsCommitsThatIntactLogsHold` is the expected failure.
