# After a loss of the logs, a former copy can stay unusable (open)

- **Found by:** a model that retested the use of [former copies](bug-quarantined-former-copy-unusable.md), in 2 of 2 runs.
- **Symptom:** The node with the former copy also has the only newest copy of its current team. `recover --without-logs` lists the former rows as empty, and further nodes do not change that.
  Accepting the loss empties them. The files stay in quarantine.
- **Cause:** A node seeds one team, and nothing replicates until all losses are accepted.
- **Test:** `FormerCopyKnownIssue.IsUnusedIfItsNodeHasTheOnlyCopyBeyondTheLogs` is the expected failure.
- **Untried fix:** Commit the salvage with those ranges deferred. That needs an owner for deferred ranges after the loss of the shard map.
