# After a former copy fails its verification, an intact second one is ignored (open)

- **Found by:** a model that retested the [verification of former copies](bug-damaged-former-copy-seeds-team.md), in 2 of 2 runs. One run before 1845a138 used the second copy, and kept all rows.
- **Symptom:** Two members of a team of three hold former copies, and the accepted one is damaged. The next `recover` offers only to empty the rows. It names the intact copy, and advises adding nodes.
  Accepting that loss left 2,949 and 2,975 of 12,000 rows. The advice kept all rows in another case of a team with too few members, and was not tried in this one.
- **Cause:** The first salvage removes the seed from its serving team before the verification. That team then has two members, so `is_needed_by_team` rejects the node with the intact copy.
- **Test:** `FormerCopyKnownIssue.SecondCopyIsUnusedAfterTheFirstFailsItsVerification`, an expected failure. It runs the planner, and supplies the survey that follows the failed verification.
  Three attempts at a cluster scenario did not produce two quarantined former copies.
- **Untried fix:** Verify the former copy before the salvage removes its node from the serving team. The test then needs that step.
