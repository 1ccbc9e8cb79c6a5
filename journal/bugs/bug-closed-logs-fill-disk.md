# Logs of ended generations, held for a dead member, stop all writes

- **Found by** a model that tested the core on real processes (3 of 3). No data is lost.
- **Symptom.** Three machines each have a log and a storage process on one 1 GiB disk. One storage process stays down, and a log
  process restarts after each 30 MB of overwrites. After 10 recoveries, every write fails with `disk_full`, for the 90 s observed.
- **Cause.** Only an open log reported `reclaimable_bytes`, so each recovery reset the sum for both of its uses in `NodeCensus`.
  The hold timeout stayed at one hour, and the closed logs counted as data, which made the team full.
- **Fix.** A closed log reports its bytes if the view lists it, unless it precedes a salvage, its generation has a gap, or it may
  have lost commits. A release would not free those. The bytes count as space for growth only on a disk with an open log, whose
  space gauge protects the reserve if no trim comes. A release still needs a majority of recoverable copies.
- **Tests.** These fail without the fix: `LogWithCommits.IsReclaimableAfterARecoveryAndARestart`,
  `LogWithCommits.IsNotReclaimableIfNoReleaseWouldDeleteIt` and `PlannerTest.ClosedLogsCountAsFreeSpaceOnlyOnADiskWithAnOpenLog`.
  On real processes, the workload writes all 900 MB through 30 or 18 recoveries, and ends with over 750 MiB free.
- **Cost.** No format changes. In a mixed cluster, an older log node still omits its closed logs, and an older distributor counts
  those of newer nodes as space for growth even on a disk without an open log.
- **Later fixes.** [Frequent recoveries](bug-new-controller-restarts-hold-timeout.md), and [a disk without an open log](bug-closed-logs-keep-team-full.md).
