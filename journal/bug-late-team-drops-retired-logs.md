# After a staggered restore, a team that started late lost commits from before every snapshot

- **Found by:** a model that tested the operator's tools (3 of 3 in each of two variants).
- **Symptom:** A cluster was restored from snapshots of different instants. All members of a team started after the first recovery: either 40 s late, or after a
  `recover --accept-data-loss` that listed no loss. Their copies were stranded. The only remedy was a loss id, which dropped a commit that running logs held.
- **Cause:** `find_oldest_needed_version` saw only registered copies, so nothing was reinstated. The new view then replaced the stored views that described the retired generation.
- **Fix:** A team without a registered copy counts as needing every retired log that a running node still has (`check_for_absent_team`).
- **Tests:** `StaggeredRestore.TeamThatStartsAfter*` fail without the fix. `RestoreOfTwoTeams.*` covers a second team, and shows that current copies return without
  a command or a quarantine.
- **Cost:** None unless a node reports a log that the register does not list. Then a recovery from restarted logs reads the stored views (at most 1 s). If one describes
  that log, it reads the teams (at most 2 s), and if a team is absent, it fences the retired logs for 1 s. The generation stays listed until that team returns.
- **Limit:** If another team has a copy and no log of the last metadata group runs, the teams are unknown, and nothing is reinstated for the absent one. That recovery needs a loss id.
