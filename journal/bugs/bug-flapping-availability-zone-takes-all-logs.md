# An availability zone that flapped before it failed took all logs with it

- **Found by:** a model that tested real processes.
- **Symptom:** After partitions of under a second, all three logs were in the controller's availability zone. Its loss took 150 of 150 acknowledged commits.
- **Cause:** A log in the controller's own availability zone confirmed the silence of all other nodes, so the controller blamed those. Link faults outranked the spread.
- **Fix:** Placement ranks a confined group last, and the recruiter needs the coordinators' evidence for one ([the design](../confined-log-groups.md)). A witness of silence in
  several availability zones must be outside the controller's.
- **Tests:** `WitnessLayout.FlappingLeavesALogOutside`, `PlacementTest.NoLinkFaultPutsAllLogsIntoOneAvailabilityZone`, and the script `disturbed_availability_zone_loss` in seeds.
- **Cost:** A recovery that must confine a group first waits up to 400 ms for the coordinators' pings.
