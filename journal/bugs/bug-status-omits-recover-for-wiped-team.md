# `status` named no remedy for a team whose disks were all replaced

- **Found by:** a model tester, on real processes.
- **Symptom:** All members of a team restarted with empty disks. `status` called them down, although nodes ran at their addresses, and did not name `recover`.
- **Cause:** An empty directory is a new node, and the team's line only looked for the ids of its members.
- **Fix:** If another node runs at each member's address, a further problem says so and names both remedies. It costs nothing.
- **Test:** `AbsentTeam.StatusNamesRecoverOnceAllMembersHaveEmptyDisks`.
