# Two restarts ended the wait for an operator's choice of the history

- **Found by:** a model that tested the operator's tools on real processes.
- **Symptom:** coordinators on old disks waited, because another node knew a later generation. That node stopped, the others restarted, and the cluster served the older history.
  Likewise a committed version that old logs lacked was forgotten if its witness and the controller failed within 500 ms.
- **Cause:** only the controller's memory had the evidence. The register could not take it, because a write gives an outdated register the newest stamp.
- **Fix:** the controller sends a `HistoryEvidence` to each registered node, which stores it in its identity and reports it to every later controller. It is void once the register has the later timeline, or an operator has begun another incarnation.
  A controller of the later history also sends it to the coordinators that it refuses. `ForkWithOneCoordinator.*` showed that gap after the random draws had changed.
- **Tests:** `UnannouncedRestore.LaterStateOutlastsTheNodeAndEveryRestart` and `RestartedWitness.RecoveryWaitsIfAllNodesFailJustAfterTheWitnessHasReported`.
- **Cost:** one write of the identity on each node, only in a recovery that is blocked. Stopping the later node no longer resumes the cluster; `force-coordinators` does.
- **Limit:** the evidence is volatile for one round trip and one sync. Nodes of 0.4.0 store none.
