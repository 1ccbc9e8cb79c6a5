# A member that never began its membership counted as healthy

- **Found by:** a model that tested real processes (`joiner_without_logs_blocks_repair`, `hung_spare_fills_logs`).
- **Symptom:** a spare that reached no log blocked a repair beside a healthy spare. One with a frozen file system formed a new team, and held the logs until all growth failed.
- **Cause:** stalls were measured only for the team that a node reported. A joiner also dropped its stall before it waited for its disk to leave a team.
- **Fix:** `mark_stalled_joins` makes a live member suspect that has not reported its membership after 10 s. A leaving joiner reports its stall until its disk has answered.
- **Test:** `StalledMember.JoinerThatReachesNoLogIsReplaced` and the first script fail without `mark_stalled_joins`. The second script passes, but it also passed once
  without this fix. `StalledMember.JoinerWithAFrozenDiskJoinsNoFurtherTeam` and `FoundingMemberWithAFrozenDiskIsReleased` fail without the change of `leave_team`.
  On real processes with blocked syncs, a founding member left its team after 43 s and a joiner was replaced after 52 s (one run each). Neither joined again within 200 s.
- **Cost:** a node that needs over 40 s to delete its former copy can be replaced. An idle spare with a frozen file system is detected only once it joins,
  which `SpareKnownIssue.FrozenDiskIsNotReportedUntilTheSpareJoinsATeam` shows. Earlier detection needs periodic writes on idle nodes, and was not attempted.
