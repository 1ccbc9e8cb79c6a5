# Idle tenants reduce the watch share of the others

- **Found by:** a model that tested the clients.
- **Symptom:** Beside 150 tenants with one watch each and one with 50,000, the 3,000 watches of a tenant polled, and 85 of its 100
  reads were throttled.
- **Cause:** The fix of `bug-polled-watches-use-read-quota.md` divided the capacity equally among all connected groups, and among
  each group's connections, whatever they used.
- **Fix:** Both divisions are max-min fair.
- **Test:** `StreamLimits.IdleClientsDoNotReduceTheShareOfLongPolls` fails without it. On real processes, 0 of 100 reads are
  throttled.
- **Cost:** At the watch limit, a node visits about 16 connections for each stream that opens or ends.
