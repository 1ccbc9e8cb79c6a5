# The plan of `recover` ignored the commit marks during the wait for a team

- **Found by:** a model that tested the [commit marks](bug-old-majority-ends-team-wait.md).
- **Symptom:** The logs and one member had old disks, two members were absent, and the coordinators were current. The plan said that no running node knew of a later commit,
  and `recover --accept-data-loss` dropped an acknowledged commit without a loss id.
- **Cause:** A plan learned of the marks only through the witnessed version in the register. A recovery records that after its other waits, so never while it waits for a team or a copy's version.
- **Fix:** Each plan that ends a generation reads the marks itself. If one exceeds its newest version, the loss of the later commits needs an id.
  The plan of a marked restore still ignores them, because its snapshots are staggered.
- **Tried:** counting a mark as the plan's committed version. Every range then needed its own id, and every tenant was listed, even if the marked versions held no transaction. Tests of old logs beside current copies failed.
- **Unchanged, by reasoning:** the fork version of the new incarnation. It covers the versions that could fence a registered node, and a mark fences none.
- **Tests:** `AbsentTeam.PlanDuringTheWaitForATeamCountsCommitMarks`, `AbsentTeam.IdOfTheMarkedLossEndsTheWaitForATeam`, and the script `plan_ignores_commit_marks`.
  `AbsentTeam.RecoverFromOldLogsKeepsTheCopiesOfTheTeamForASecondPlan` and the script `returned_members_block_power_loss` relied on the bug, and now pass an id.
- **Cost:** One more id, even if the marked versions held no transaction. As with any id, `recover` then exits 1 after it has applied the plan if a whole team stays down.
- **Open:** With a whole absent team, the command prints only the advice with both ids, which empties that team's tenants. The id of the marked loss alone keeps their rows (2 of 2 runs of a testing model). The manual says so; the command should too.
