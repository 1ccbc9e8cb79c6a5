# Running clients read older rows after an accepted loss

- **Found by:** a model that tested the salvage. A simulator test confirmed it.
- **Symptom:** After `recover --accept-loss` for one team, a client that had written a value read the previous one, without `history_diverged`.
- **Cause:** Clients were told only of versions that the logs had lost, and the logs were current.
- **Fix:** The register records the last recovery with an accepted loss, and the client view lists all earlier versions as lost.
- **Test:** `ForcedRecovery.RunningClientLearnsOfAnAcceptedLoss`.
- **Cost:** Every running client must then reopen the database, also one whose tenants lost nothing. One field in the register.
