# A lossless salvage made commit outcomes unknown

- **Found by:** a model that tested the recovery commands.
- **Symptom:** Once any salvage had replaced a team, each later `recover` failed the unapplied commits in flight with error 1022.
- **Cause:** The last replacement version was that of the last salvage, if any team had ever been abandoned.
- **Fix:** The metadata stores the version of the last salvage that abandoned a team.
- **Test:** `SalvageTest.OnlyAnAbandonedTeamAdvancesTheReplacementVersion`.
- **Cost:** Two fields in the metadata snapshot.
