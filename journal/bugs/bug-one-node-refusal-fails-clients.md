# A client took one node's refusal for the cluster's

- **Found by:** models that tested recorded histories (`reused_address_fails_tls_reads`, `reused_address_fails_transactions`,
  `reused_address_fails_watches`), credentials (`wrong_clock_denies_clients`) and the clients (`wrong_clock_denies_outcome`,
  `foreign_node_denies_outcome`, `foreign_node_ends_outcome_lookup`).
- **Symptom:** with another cluster at a dead node's address, or with one wrong clock, 30% of the reads and all watches failed
  permanently, and commits ended with 1022 or 10300.
- **Cause:** a refused connection reached each caller as a permanent error, and each caller had its own list of exceptions.
  `find_controller` returned a single refusal if no other coordinator answered.
- **Fix:** once a client has a view, its transport reports a refused connection as `request_not_sent`. Only
  `ViewFollower::check_cluster` gives the application a refusal, and it needs a majority of the coordinators. The follower asks them
  after any refusal, even if a node still sends views.
- **Test:** `RefusingNode.*`, with and without TLS.
- **Cost:** an invalid credential fails after one more round to the coordinators. While a majority of them is down, it waits like a
  valid one. `status` does not name a node with a wrong clock, and a client waits if every proxy of one role refuses it.
