# A node that was paused during a restore joined with its abandoned view

- **Found by** a model that tested the operator's tools.
- **Symptom.** The node became a coordinator, and `status` said `UNAVAILABLE` while clients committed. The next restart of the cluster lost
  acknowledged commits.
- **Cause.** The controller looked for a fork only above its own generation id. With an equal id, the node ignored the current views, whose ids
  were lower, and kept its register value. Likewise, a node without a controller took any relayed view with a higher id.
- **Fix.** A node reports its `branch_version`, so the controller refuses a forked node with an equal generation id too. A relayed view of a
  forked history needs a higher generation id and the confirmation of a running controller.
- **Tests.** `AbandonedBranch.ResumedNodeWithAnEqualGenerationIdExits` and `AbandonedBranch.NodeWithoutAControllerIgnoresARelayedView`.
- **Cost.** One field in a node's report, which nodes of 0.2.0 lack.
