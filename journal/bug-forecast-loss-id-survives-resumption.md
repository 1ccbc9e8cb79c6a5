# Open: a loss id that only the forecast listed accepts a later, larger loss

- **Found by:** a model that tested 88cb981 on real processes (2 of 2 runs). `bug-loss-id-outlives-resumed-team.md` had left the case open.
- **Symptom:** A storage node is down while all logs are replaced. Its teammates fail, the node starts, and `recover --accept-data-loss --without-logs` lists a loss.
  The teammates return, acknowledge a commit and fail again, with no recovery in between. The old id is then accepted, and that commit is lost.
- **Cause:** With current logs, the id covers the team, its ranges, the versions of their best copies and the team's last writable generation.
  A forecast starts no generation and writes nothing to the register, so none of these changes.
- **Attempt:** The plan was to add the version of the team's suspension to the id. The simulator test showed that the register has no suspension at either listing:
  the old copy only waits for its logs, and `needs_salvage` requires a stranded or damaged copy. The plan was therefore not implemented.
- **Rejected without a test:** The last version of the logs advances while the team is down, so an id that includes it would never be accepted.
  The last reports of the failed members are only in the controller's memory, and the salvage must compute the same id.
- **Possible fix, untested:** Before it lists a team, the forecast stores a marker for that team in the register, and the id includes it. The controller deletes the marker
  before the team acknowledges another commit. This requires a suspension, or an equivalent barrier, and changes a listing into a write.
- **Workaround:** If a member of the team has run since the listing, do not pass the old id; start that member again. A new listing prints the same id,
  so check its count of missing versions before accepting it.
- **Test:** `KnownIssueOfForecast.LossIdStaysValidIfTheTeamCommitsInTheSameGeneration`, an expected failure.
