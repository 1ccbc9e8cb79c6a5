# `status` advised discarding the logs of an intact snapshot

- **Found by:** a model that tested the operator's tools.
- **Symptom:** All logs and storage nodes were restored from snapshots of one instant, and one coordinator kept its newer disk. `status` named only
  `recover --without-logs`. After its listed loss was accepted, at most 1 of 50 commits from before the snapshots remained, and no tenant name.
- **Cause:** The register named a generation whose logs the restored disks never had. `force-coordinators` skips such a state and keeps all 50, but no output named it.
- **Fix:** If all nodes of a log group answer that they lack their logs, `status` names `force-coordinators` first.
- **Test:** `RecoveryVersion.AdvisesAnEarlierStateFirstIfAllNodesLackTheirLogs`.
- **Cost:** None. An operator who ignores the advice can still accept the listed loss.
