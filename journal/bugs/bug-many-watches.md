# Accepted watches failed at the limits of a node

- **Found by:** a model that tested scenarios from public bug reports (`many_watches`), and one that tested the clients
  (`watches_fail_after_replica_loss`).
- **Symptom:** 34,653 of 180,000 watches failed with `too_many_watches`, and so did about 1,020 of 5,000 after the loss of a storage node.
  90,000 watches closed connections at `--memory 512MiB`.
- **Cause:** second streams used up the limits, and a refused first stream ended its watch, also at a renewal. Watches shared the
  connection's limit with view and reservation streams. Only the closing of connections enforced the node's memory limit.
- **Fix:** a refusal of a first stream closes the client's second streams at that node. A watch that every replica refuses polls its key.
  The connection's limit applies to each message type. A node refuses watches at 5/8 of its memory for clients.
- **Tests:** `ConnectionWatchLimit.SecondStreamsYieldAfterTheLossOfAReplica`, `NodeWatchLimit.RefusedWatchesPoll`, `StreamLimits.*`.
  `ClientIsolation.MemoryLimitCountsOver2KiBForEachOpenStream` now expects refusals instead of a closed connection.
- **Cost:** near the limits a watch has one stream. Beyond them it fires up to 10 s late, and costs a read every 5 to 10 s.
  Clients of 0.2.0 still fail a refused watch, now also at the memory limit that used to close their connections.
