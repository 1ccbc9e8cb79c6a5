# The limit of concurrent reads grows during an outage

- **Found by:** a model that ran `LogOutageBacklog` with other seeds.
- **Symptom:** With 16 clients, throughput stayed at 71 to 818 of 3,000 commits/s for 3 of 12 seeds.
- **Cause:** Without read versions, first reads still succeed at once. Each raised the limit and admitted another attempt, so the
  whole backlog reached the storage nodes together after the recovery.
- **Fix:** Each increase needs a released permit, of which 32 can be saved up.
- **Test:** `ReadAdmissionTest.LimitGrowsOnlyWhileAttemptsEnd` fails without it. The scenario passes with the seeds 1 to 24, for
  both client counts.
- **Cost:** The limit grows by one for each attempt instead of each read.
