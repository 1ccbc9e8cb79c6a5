# A controller of the superseded coordinators delayed a forced change

- **Found by** a model whose unrelated change shifted the timing of `SingleHistory.SupersededMajorityFollowsTheForcedCoordinatorsWhenItReturns`.
- **Symptom.** The old coordinators returned directly after `force-coordinators`. Nothing committed for 20 s. No commit was lost, and no second cluster ran.
  If they returned within the controller's lease, the old generation continued and the forced set had no controller.
- **Cause.** The command does not reach stateless nodes, which search for a later epoch only while they lack a current view. A view counted as current if its
  controller had the nominee's address, which also holds after that node is elected again. In the second case, the controller checked a node's
  epoch only at its registration.
- **Fix.** A view is current only if the present session or relay has confirmed it. The controller also removes a registered node that reports a later epoch,
  which ends the generation.
- **Tests.** Both `CoordinatorChangeRace.SupersededMajority*` failed before the fix. On real processes with one stateless node, 2 of 2 runs served no read within 60 s,
  and in 2 of 2 runs of the second case `status` found no controller. After the fix, 4 of 4 runs of each case passed.
- **Cost.** A node whose session has no view asks the logs and coordinators for their epoch every 2 s, also under a reelected controller.
