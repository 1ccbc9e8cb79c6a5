# Stalled nodes kept healthy spares out of a team

- **Found by:** a model that read the detection of stalls.
- **Symptom:** a team with two isolated joiners kept two copies beside a healthy spare. A node that had left a team after a stall could be chosen again before a healthy spare.
- **Cause:** the limit of two stalled joiners protects the spares from a team whose sources are at fault, but nothing ended it. A spare does no work, so it always appears healthy.
- **Fix:** once both joiners have been suspect for 90 s, a further spare takes the place of the older one. That needs a healthy, ready member with a recoverable copy.
  The spares that have stalled within an hour are chosen last, the oldest stall first, so each spare gets a turn.
- **Test:** `StalledMember.ThirdSpareReplacesAStalledJoiner`, `PlannerTest.TriesEverySpareButKeepsOnlyTwoStalledJoiners` and `PlannerTest.PrefersSparesThatHaveNotStalled` fail without the fix.
- **Cost:** a new distributor forgets the stalls of spares. Without an alternative, such a spare still joins, because only that shows whether its fault has ended.
  `StalledMember.StalledSpareThatJoinsAgainIsReleasedAndLaterRepairsItsTeam` checks that it then stops holding the logs.

## Two related leads

- **A new distributor forgets which moves are an evacuation.** It derives that again while the team lacks a member. If the member has returned, the running moves end as
  ordinary ones, under the same rules for copies. `StalledMember.EvacuationEndsIfTheMemberReturnsUnderANewDistributor` passes without a change.
- **`AddedMachinesEndARestriction` fails with seeds 61 and 77 of 110.** The restriction does end, after 5.6 and 6.7 s. The replaced small node then forms a team with
  the two other new machines, and balancing gives it the shard that the tenant appends to. The tenant fills that disk again, and is correctly restricted at 19.9 and 19.4 s,
  just before the test's only sample. That restriction ends after about 6 s too, so the test was wrong. It now samples each second for 40 s with the seeds 1, 61 and 77, limits
  each restriction to 15 s instead of 20 s, and permits a second one only with three new machines.
