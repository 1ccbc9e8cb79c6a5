# A restored node overwrote the incarnation file of its clients

- **Found by:** a model that tested the clients, with `restored_node_overwrites_client_incarnation`.
- **Symptom:** After a restore without marks, a client that shared a node's cluster file read the earlier state without an error.
- **Cause:** A node wrote its view's incarnation whenever the file had another one.
- **Fix:** It keeps an incarnation that its lineage lacks, until that lineage changes, which takes a marked restore or a forced command.
- **Test:** `ClientWithClusterFile.RestoredNodeKeepsTheLaterIncarnationUntilACommand`.
- **Cost:** If a node's snapshot is older than the others' and precedes a forced command, it sees a change too, and overwrites the file.
