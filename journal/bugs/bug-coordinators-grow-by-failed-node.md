# The coordinators grew to five with a node that had just lost power

- **Found by** the simulator, with seed 920018313 at a790f43.
- **Symptom.** Four undrained zones were left, but the cluster had five coordinators and never became fully replicated.
- **Cause.** One of four members was wiped, and its successor at the same address lost power 0.25 s before the change, as a node of a further zone
  registered. The plan added both. `can_resize_coordinators` awaited reports of the current members only, and the wiped one was known to be down.
- **Fix.** A change of size also awaits a report of each planned member. That includes a smaller set, which could count a failed node in the same way.
- **Tests.** `CoordinatorPlanTest.GrowthAwaitsAReportOfEachNewMember` failed before the fix. With the fix applied to a790f43, the seed passes with four coordinators.
- **Cost.** Growth also waits for a heartbeat of each new member, or for the detection of its failure.
- **Limit.** A node that fails after its report is a failed member of five, and stays until it is replaced or drained (`bug-four-coordinators.md`).
