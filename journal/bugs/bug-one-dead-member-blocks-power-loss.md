# One dead storage node blocked the recovery from a power loss

- **Found by:** a model tester, on nine nodes that accept all roles. Five of seven default placements had such a node.
- **Symptom:** After a power loss, one storage node stayed down whose two teammates had held logs. The whole cluster waited for `recover --accept-data-loss`, in three of three runs. No release has this bug.
- **Cause:** The [fix for an old member](bug-old-member-ends-team-wait.md) required one witness on a node without a log, and ignored members that had stopped before the logs.
  Ordinary power losses violate both: the first through placement, the second if storage nodes stop first.
- **Why the simulator missed it:** Seed 5 showed it, and that fix made the simulated operator run `recover` for any absent member. It now does so only if the team has fewer than two intact, persisted copies.
- **Fix:** Both conditions are removed. Half of a team's ready members must still report a version, so `old_member_ends_team_wait` stays fixed.
- **Cost:** Two more cases belong to the known issue of two old members: they share the logs' old disks, or stopped before the snapshots. Each has [the same running disks](../limits-of-lost-history.md#old-logs-and-absent-members)
  as a power loss that must resume. The rule before that fix accepted any one report, so it lost those commits too. [Commit marks](bug-old-majority-ends-team-wait.md) have since closed them, unless every running disk is old.
- **Rejected, by reasoning:** placing no two logs on one team, which three or four machines cannot do.
- **Limit:** A running member that has not yet persisted its first version cannot report one, so it counts like a lost disk.
- **Tests:** `AbsentTeam.PowerLossNeedsNoOperatorIf*`.
