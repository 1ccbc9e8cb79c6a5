# One running log made restored nodes delete their logs

- **Found by:** a model that retested 593d8c4, whose regression it is (3 of 3). 0.2.0 has it too.
- **Symptom:** All nodes but one log node were restored from snapshots. The recovery waited for an operator, but the restored nodes deleted the snapshots' logs.
- **Cause:** One live log made the later generation count as recoverable, so they got its view, which omits those logs.
- **Fix:** The generation does not count if more of its running nodes lack their logs than have them.
- **Test:** `PartialRestore.OneRunningLogGivesTheRestoredLogNodesNoView` fails without it. The script passes 3 of 3.
- **Cost:** In that state, restarted nodes that missed the generation get no view until a recovery is forced. If half of the logs or more keep running, the restored
  nodes still get it.
- **Limits:** This count was insufficient, and has been replaced; see `bug-restored-logs-deleted-as-retired.md`.
  If that node is wiped afterwards, the snapshots must be restored again; see `bug-wiped-log-node-blocks-restore.md`.
