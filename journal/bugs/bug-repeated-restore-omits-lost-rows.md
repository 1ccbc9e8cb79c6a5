# A repeated restore omitted lost rows

- **Found by:** a model that tested the code.
- **Symptom:** After `recover` had given up a team, a repeated restore exited 0 with a part of the rows.
- **Cause:** The markers of the batches survived on another team than the rows.
- **Fix:** The [lease](../restore-leases.md) names the incarnation and the last salvage. Once either has changed, the distributor neither lists, renews nor publishes the restore. That also covers a clone, a running command and an old one.
- **Tests:** `RestoreLeases.NoProgressCarriesOverIntoAnotherIncarnation`; seeds reach it when they force a recovery during a restore.
- **Cost:** Any forced recovery makes a restore start again, even one that lost nothing.
