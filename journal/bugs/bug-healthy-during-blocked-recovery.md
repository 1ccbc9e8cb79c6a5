# `/health` answers 200 while the cluster is down

- **Found by:** a model that compared the documents with each other.
- **Symptom:** With one of three machines down, the recovery waits and no transaction runs, but the other nodes were healthy.
- **Cause:** The check ended at the session with the controller, which a blocked recovery keeps.
- **Fix:** The node also requests a read version, for up to 2 s. Unavailable shards do not count, because one lost team would make
  every node unready.
- **Test:** `test_nodes_are_unhealthy_during_a_blocked_recovery` got 200 without the fix.
- **Cost:** One read version for each request of either page, and 2 s more for it during an outage.
