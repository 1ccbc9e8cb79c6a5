# A salvage without logs did not wait for restarting nodes

- **Found by:** a model that tested the salvage, and did not write the code.
- **Symptom:** `recover --without-logs` served an old copy after 2 s and listed no loss, although two current copies started after 6 s.
- **Cause:** The salvage waited only for members of known teams, and the reset metadata has none.
- **Fix:** Without a shard map, the salvage waits for its whole timeout, unless the operator has accepted its listed losses. If no team with the
  newest version has all of its replicas, every range is a listed loss, so the timeout accepts no old copy.
- **Test:** `ForcedRecovery.ResetMetadataWaitsForRestartingMembers`, `ForcedRecovery.IncompleteTeamWithoutLogsIsAListedLoss`.
- **Cost:** Such a salvage takes at least 30 s. It needs `--accept-loss` if each team lacks a replica, even if the others are current.
