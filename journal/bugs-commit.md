# Bugs in the commit and read version paths

| Symptom | Root cause | Fix | Regression test |
|---|---|---|---|
| Simulator: a new cluster answered the permanent `tenant_not_found` for `default`. | The default tenant is created with the first teams, some time after the first generation opens. | A lookup answers `unavailable` while no team exists. | Every simulator seed. |
| Read versions hung under a one-way partition from the proxy to a log, and nobody was suspected. | The calls relied on the connection's silence timeout, but the log's metadata stream kept that connection busy. | A confirmation times out after 1.5 s. | `GrayFailure.ReadVersionProxyThatCannotReachALog` |
| Found by looking for the same assumption: commits would hang under a one-way partition from a commit proxy to the sequencer. | Empty batches still arrived and committed, so nothing stalled. | A grant request times out after 2.5 s. | `CommitPath.ProxyThatOnlyHearsTheSequencerFails` |
| A tenant limited to 3 commits/s made 69. | A proxy whose only commits were delayed counted no traffic, dropped its limits and let a burst through. The first guess, noise that made the lag look shrinking, changed nothing. | Limits are refreshed for as long as they exist. | `RateLimits.LaggingTeamSlowsOnlyItsHeavyTenantUntilItCatchesUp` |
