# An idle storage spare with a frozen file system is not reported

- **Cause:** It writes nothing. Only log nodes, coordinators and stateless nodes run the write probe of `node/speed_monitor.cpp`.
- **Open; no fix was tried.** The same probe on a storage node without a team should show the stall. It would add a disk operation to nearly every simulated cluster, and so change the course of most tests with a fixed seed.
  The tests of stalled joiners would also need another way to give a frozen node a team. There was no time to run all of them again.
- **Test:** `SpareKnownIssue.FrozenDiskIsNotReportedUntilTheSpareJoinsATeam`, an expected failure.
