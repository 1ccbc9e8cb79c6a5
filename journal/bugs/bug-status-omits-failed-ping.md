# `status` gave no reason why no zone of a fully replicated cluster may fail

- **Found by:** a model tester, on four machines, for up to about 8 s after a link fault had ended.
- **Cause:** From reading: a node that has failed a ping counts as no recruit for 10 s. The other three zones then leave no spare for a log. The figure is conservative, but nothing named the node.
- **Fix:** The line `May fail` names the live nodes that have failed a ping.
- **Test:** `ReplicationSummary.NamesTheLiveNodeThatFailedAPingIfNoZoneMayFail`.
- **Cost:** None.
