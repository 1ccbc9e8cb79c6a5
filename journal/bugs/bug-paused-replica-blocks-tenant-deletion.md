# One paused replica makes a deletion lock its tenants for over a minute

- **Found by:** a model that tested the clients.
- **Symptom:** A deletion of 300 tenants timed out, and a write to one of them waited for 86 s.
- **Cause:** The emptiness check of each tenant asked the replicas in a random order, and waited 1 s for a silent one.
- **Fix:** It asks all replicas at once and takes the first reply.
- **Test:** `QuotaScenario.PausedReplicaDoesNotDelayTheDeletionOfTenants` fails without it. On real processes the command ends
  within 1 s.
- **Cost:** Each replica reads one row for each shard of a deleted tenant.
