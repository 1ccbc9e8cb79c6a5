# A restored node overwrote the incarnation file of its clients

- **Found by:** a model that tested the clients, with `restored_node_overwrites_client_incarnation`.
- **Symptom:** After a restore without marks, a client that shared a node's cluster file read the earlier state without an error.
- **Cause:** A node wrote its view's incarnation whenever the file had another one.
- **Fix:** It keeps an incarnation that its lineage lacks, until that lineage changes, which takes a marked restore or a forced command.
- **Test:** `ClientWithClusterFile.RestoredNodeKeepsTheLaterIncarnationUntilACommand`.
- **Second find:** A node whose snapshot preceded a forced command that the others' followed saw a change too, and overwrote the file (`older_snapshot_overwrites_client_incarnation`).
  A change now counts only if the process has had an earlier view, or its own disk has the mark of a restore. The test is `ClientWithClusterFile.NodeFromAnOlderSnapshotKeepsTheLaterIncarnation`.
- **Cost:** After a restore without marks, a node whose first view follows a forced command keeps the file too. The operator deletes it, as the manual says for every client.
