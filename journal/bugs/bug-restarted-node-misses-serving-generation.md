# A restarted storage node served no reads in a generation without a controller

- **Found by:** a model that looked for regressions of 1261de6.
- **Symptom:** A generation served without a majority of the coordinators. A storage node that had missed its start restarted, and got no view.
  Reads timed out once its teammates failed.
- **Cause:** Since 1261de6, a restarted process took a later generation from a peer only if a controller confirmed it, to protect restored snapshots.
- **Fix:** Without a controller, the node requests a read version from a proxy of the offered view. A proxy grants one only while all logs of a group are open,
  so the generation runs, and a controller would have sent the view too.
- **A second cause:** That fix alone did not pass the test, in which all coordinators that the node knows are down. The node had no peer, although the logs of its
  stored view knew the current coordinators. It already asked them for a later epoch. It now accepts any membership of its instance from them while it knows none.
- **Test:** `RelayedView.RestartedNodeTakesALaterGenerationThatServesWithoutAController` fails without either part. On 18 processes, a read from that node alone
  timed out without the fix, and returned the newest value with it (one run each).
- **Cost:** Such a node requests at most one read version per heartbeat interval until it has a view.
