# Two tenants blocked a node's large commits with unused reservations

- **Found by:** the model that fixed `bug-reservations-starve-neighbor.md`, from reading.
- **Symptom:** in the simulator, a third tenant's reservation waited behind those of two tenants that sent nothing.
- **Cause:** a reservation held the node's budget for 5 s, whether or not its request arrived.
- **Fix:** each second, a reservation whose connection is too slow to finish in 5 s returns the node's budget. It keeps its tenant's.
- **Test:** `MemoryReservation.UnusedReservationsReleaseTheBudgetOfTheNodeButNotOfTheirTenant` fails without the fix. Not reproduced on real processes.
- **Cost:** many stalled uploads that resume together can reach the memory limit, which closes connections.
- **Remaining:** each two such tenants ahead in the queue still cost 1 s, and up to 5 s if they do upload slowly. On real processes, a commit of 1 MB took 4.0 s
  instead of 0.02 s (`slow_uploads_delay_large_commit`). It takes two tenants at the minimum `--memory`, and six at the default. Their uploads really occupy the memory, so
  an earlier grant must exceed the budget or close the connection of a client that is within its limits. A smaller share for each tenant only raises the count.
