# A lagging team slowed its heavy tenants' writes to other teams

- **Found by:** a model that compared the promises with the code.
- **Symptom:** on real processes, one of two teams was paused for 0.9 s at a time. One tenant had eight writers, each on one key. Those on the other team fell from 440 to 78 commits in 10 s.
- **Cause:** a tenant had one queue and one credit at a commit proxy. The lag shrank that credit, and all of its commits waited in order.
- **Fix:** commits with a key on a lagging team have a second `QueuePolicy`. A tenant has two credits for any number of teams, and both policies share the limits
  of the queue and of a batch. The same writers now make 428 commits before the lag, and 437 during it.
- **Test:** `RateLimits.LaggingTeamDoesNotSlowItsHeavyTenantOnAnotherTeam` fails without the fix. `LaggingTeamSlowsACommitWhoseFirstKeyIsOnAnotherTeam` checks that
  the order of keys does not bypass the limit.
- **Cost:** while a team lags, the proxy looks up the shard of each mutation once more. Commits that were queued before the lag was reported still use the first credit.
