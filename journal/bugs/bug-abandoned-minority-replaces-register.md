# One node that missed a restore replaced the restored register

- **Found by** a model that tested the operator's tools.
- **Symptom.** A coordinator that had joined after the snapshots returned in a restart of the restored cluster. The recovery waited for logs of
  the abandoned history, and the advised `recover` dropped acknowledged commits.
- **Cause.** Stamps repeat after a restore. Only a later epoch could be contradicted, so within one epoch the highest stamp won every survey,
  claim and adoption. The check of writes needs a view, which a restarted node lacks.
- **Fix.** Replies carry the history of the node's newest stored view. Within one history, a higher stamp extends every published value, so a
  node contradicts a value that has forked from that view. A fork from its accepted value alone proves nothing, because that may never have
  been chosen. A survey that finds a contradiction waits for the remaining replies.
- **A second defect.** That wait let a controller that only the abandoned set had elected claim the restored register without end. It now makes
  its own node exit, because the survey shows that the node's value is abandoned.
- **Tests.** `AbandonedBranch.*ReplaceTheRegisterInARestart` and `AbandonedEpoch.ReturningNodeDoesNotDelayARestart`.
- **Cost.** One history in each reply to a read or a claim. If two published histories contradict each other and too few coordinators have
  caught up, the cluster waits until an operator stops the nodes of one. Nodes of 0.2.0 report no history.
