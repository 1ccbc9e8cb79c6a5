# `recover --without-logs` lost seconds where the manual said 50 ms

- **Found by:** a model that tested the operator's tools on real processes.
- **Symptom:** a power loss destroyed all three log disks, and the last 9 s of commits were lost. Storage nodes that got `SIGTERM` wrote nothing either.
- **Cause:** a storage node keeps the read window of 5 s, and up to 30 s before it, only in memory. The 50 ms hold only while it runs.
- **No fix exists for the power loss:** those commits are on no remaining disk. A synced copy on the storage nodes would be a fourth log.
- **Fix:** on `SIGTERM` a storage node leaves its endpoint, so that clients go to a teammate, and persists its committed version without pacing. If the newest copies have restarted, the plan states the bound: the read window, the persistence interval and 5 s for a batch. The manual has both figures.
  A second model stopped all nodes at once: the logs acknowledged commits for 3 s after the storage nodes had exited. Those are on the logs only, like any commit while a team is down, and the plan now says so.
- **Tests:** `Durations/UnpersistedCommits.*` compares the plan's text with the real loss at five instants. `test_stopped_storage_node_has_the_last_commit_after_the_loss_of_the_log` covers `SIGTERM`.
- **Cost:** a storage node exits later by one batch, within the same limit of 5 s.
