# A team without a majority of copies held the writes of all teams in the logs

- **Found by:** a model that fixed [the rebuilds that filled the logs](bug-rebuild-fills-logs.md), as the remainder of that bug.
- **Symptom:** While one team was down, the others' writes filled the logs, and then all failed with `disk_full`.
- **Cause:** A log trims whole segments, which hold every stream of its group, and no member of such a team may be released.
- **Fix:** The log [spills that team's stream](../spilled-streams.md), and trims the rest.
- **Tests:** `AbsentTeamInTheLogs.*`, which replace the expected failure, `LogSpill.*`, and the script `absent_team_holds_logs`.
- **Cost:** While log space is short, each log reads what it has written, once. Trim messages gain two fields, which a log of 0.4.0 ignores.
