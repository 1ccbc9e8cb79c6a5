# Client processes did not take turns at a read quota

- **Found by:** the model that fixed [the collapse within one client](bug-read-quota-collapses-goodput.md).
- **Symptom:** 60 processes whose transactions each needed 0.5 s of the quota finished none.
- **Cause:** each attempt got an equal part of the quota, and so expired.
- **Fix:** `ReadContext::quota_rank`. An attempt that has been throttled for 2.5 s, or whose transaction has expired at the quota, sends its number of served reads. A storage node gives the quota to the
  highest rank that waits. Reads that yield do not count as demand, because they drew the quota to the replica of the first key. Reads without a rank are treated as before.
- **Tests:** `SharedReadQuota.TransactionsOfManyProcessesFinish`. In three runs on a loaded machine, the script finished 26 to 28 of the 40 transactions that the quota permits.
- **Cost:** one field. An attempt with a rank can wait for a longer one until that expires. Clients and nodes of 0.4.0 behave as before.
- **Remaining:** the turns are unequal (`SharedReadQuotaKnownIssue.*`), because a process that finishes starts its next attempt without a rank. In eight simulated runs of 120 s, 144 to 166 of 240 transactions finished, in 20 to 26 of the 60 processes.

| Tried, simulated: 60 processes, 40 s, 80 permitted | Finished | Processes that finished one |
|---|---|---|
| Every fourth attempt that has not expired yields to all (chosen) | 54 to 58 | 9 to 11 |
| All of those yield to expired ones | 45 to 48 | 12 to 14 |
| The same, with a rank after 1 s | 35 to 37 | 19 to 28 |

One process alone finishes 70.
