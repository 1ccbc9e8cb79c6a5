# A salvage dropped commits that were acknowledged after the last fault

- **Found by:** a model that tested the operator's tools (`recover_drops_new_commits`).
- **Symptom:** all copies of a team were stranded, blind writes succeeded, and the `recover` that `status` advised dropped them.
- **Cause:** commit proxies refused commits only during a salvage, which abandons the stream of such a team.
- **Fix:** the register lists suspended teams. A recovery that may have lost commits suspends all of them, and the controller also
  suspends a team whose running members are stranded or damaged. A team resumes once a complete copy follows its stream. Commits to other
  teams may still put outcome records into an abandoned stream, so a lookup across such a salvage answers "unknown", not "absent".
- **Test:** `LastCopy.TeamThatIs*` and `LastCopy.OutcomeBeforeASalvageIsNotReportedAbsent` failed before the fix.
- **Cost:** after a restart of all logs of a group, writes wait until a member has replayed its stream, and then for a heartbeat, a
  250 ms tick and a register write. Two new fields. A generation that a 0.2.0 controller recovers has no suspension, and a 0.2.0 proxy ignores it.
