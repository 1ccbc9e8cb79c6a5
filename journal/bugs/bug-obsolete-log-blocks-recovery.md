# A retired log on a full disk blocked a recovery

- **Found by:** a model that looked for regressions of 1261de6 (2 of 2).
- **Symptom:** A recovery needed a restarted log node whose disk was full. The node kept 121 MiB of a retired log, and nothing committed within 45 s.
- **Cause:** Only a view makes a node delete retired logs. Since 1261de6, a restarted node that had missed a generation got none during a recovery.
- **Fix:** The view is withheld only while no live node has a log of the last generation and no operator has forced the recovery. No recovery can recruit then.
  A relay receipt names the recoverable generation, so a node can take that view from a peer. A node with logs but no view keeps asking its peers.
- **Failed attempt:** The condition in the controller alone passed if the node started after 1 s, but failed after 10, 25 and 45 s.
  The controller resigns after 3 s, and its successor has no view to send.
- **Tests:** `RetiredLogOnFullDisk.*`.
- **Cost:** A node with logs but no view sends up to three relay requests per heartbeat interval.
- **Limits:** Under a new controller, some peer must still have the last generation's view, and neither may run 0.2.0.
  A second regression of 1261de6 is in `bug-restarted-node-misses-serving-generation.md`.
