# `drain` approved the wipe of a former member's damaged newer copy

- **Found by:** a model that retested the report of damaged newer copies on real processes (3 of 3).
- **Symptom:** A member missed a restore and was replaced. It returned with a damaged engine, ran for 10 s and was killed. `drain` said that it could be
  wiped, although only its disk had a later acknowledged commit.
- **Cause:** The node reported `may_hold_lost_commits` only for a stranded copy or a member's damaged one. Leaving the team ended the report.
- **Fix:** It also reports a damaged copy of a former membership.
- **Test:** `DurableCopy.FormerMemberReportsThatItsDamagedCopyMayHoldLostCommits` fails without the fix. On real processes `drain` now waits, and names the node.
- **Cost:** None beyond that wait.
