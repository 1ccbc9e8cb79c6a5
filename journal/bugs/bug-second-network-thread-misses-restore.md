# A second network thread commits after `history_diverged`

- **Found by:** a model that retested the client.
- **Symptom:** After a restore, one thread of an application got 10230. Another used the same handle, and committed on the older
  data.
- **Cause:** Each network thread has its own `Database`, which compared the cluster only with the versions that it had seen
  itself.
- **Fix:** The databases of one handle share `SeenVersions`: the highest version, and the loss. A thread thus fails even if it is
  the first to ask.
- **Test:** `RestoredCluster.FailsTheDatabaseOfEveryNetworkThread` fails without the sharing. The script with two real network
  threads passes.
- **Cost:** An atomic load for each observed version, and an exchange for each new one. Not measured.
