# After a restart of all nodes, a full log node never confirmed its retired log

- **Found by:** a model that retested fa5c7bd2. The bug is older.
- **Symptom:** All nodes restarted, one log stayed lost, and the forced recovery needed a full node with a retired log. It stayed in phase `recruit` although all
  members ran, and `status` omitted that log (2 of 2). No row was lost.
- **Cause:** The check with storage needs a view and the metadata, and no node had either.
- **Fix:** `RecruitLogRequest` carries the register's state. A recruitment that waits for space reads the metadata from that state's logs, and runs the same check.
  The state may come from a write without a quorum, so it never becomes the node's view, and retires only logs older than all of its generations.
- **Tests:** `RetiredLogOnFullDisk.IsDeletedAfterARestartOfAllNodes` and `IsKeptAfterARestartOfAllNodesWhileStorageIsUnreachable` fail without the fix.
- **Cost:** Each log recruitment request grows by the state, and a blocked one holds a second copy of the metadata. A controller of an earlier build omits the field.
