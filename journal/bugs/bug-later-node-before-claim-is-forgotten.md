# A node of a later history is forgotten if it stops before the first claim

- **Found by** a model that tested real processes (4 of 4).
- **Symptom.** Three coordinators return to unmarked snapshots. Two run beside a node of the later history, which stops before the third starts. The cluster serves the old value.
- **Cause.** Evidence was stored only after a claim, and the first claim counted as an operator's new incarnation, which discards the reports of stopped nodes.
- **Fix.** A first claim counts so only if its incarnation is pending. Before any claim, the controller has each node store the latest position of its incarnation, if its own is earlier.
- **Test.** `UnannouncedRestore.LaterStateOutlastsANodeThatStopsBeforeTheFirstClaim`.
- **A related limit.** The same model ended the wait for a team with a member that had stopped before the logs' snapshots. Until a teammate starts, that state equals a power loss with two dead
  members and current logs, which must resume by itself. So it stays a limit, and `docs/guarantees.md` now says so exactly.
