# A node that ran during a restore made the snapshots unusable

- **Found by:** a model that retested the advice of `status` (2 of 2).
- **Symptom:** One stateless coordinator kept running while all other nodes were restored. `force-coordinators` was refused, and `recover --without-logs` listed
  the loss of all 50 commits from before the snapshots.
- **Cause:** The restored nodes took the running node's view, and replaced their stored cluster state with it. No node then had the state that names the restored logs.
- **Fix:** A process that has followed no controller takes a later generation from a peer only if a controller confirms the view. Otherwise it only asks
  the view's coordinators. A controller neither confirms nor sends the view of an ended generation to such a process, if no live node has a log of it
  (the first version lacked this condition; see `bug-obsolete-log-blocks-recovery.md`).
- **Failed attempt:** The rule for peers alone failed 1 of 2 runs on real processes. The running node was the controller, and its term outlasted a restore of 0.3 s.
- **Tests:** `RestoreWithRunningNode.*`, `PartialRestore.RecoveringControllerWithholdsItsViewFromRestoredNodes`,
  `MissedCoordinatorChange.RestartedNode*`.
- **Cost:** A new node, or a restarted one that has missed a generation, gets no view while all logs of the last generation are down, or neither a controller nor that generation runs.
- **Limits:** A controller that has not yet noticed the loss of its logs, or one of 0.2.0, still gives out its view. The refusal then says to stop every node and restore again.
