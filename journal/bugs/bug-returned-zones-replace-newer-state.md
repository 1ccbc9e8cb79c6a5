# `force-coordinators` took zones that had been down for restored snapshots

- **Found by:** a model that tested the fix of `bug-wiped-log-node-blocks-restore.md` (5ea3a14d and b510925f), whose regression it is (2 of 2; a110803d passes).
- **Symptom:** Two of five zones, both with logs, were down while generation 3 committed. The other three log and coordinator nodes lost their disks, their storage
  nodes restarted, and the two zones returned. `force-coordinators` installed generation 2, although the named storage nodes knew generation 3.
  `recover --accept-data-loss` then exited 0 without a loss id, and an acknowledged commit was lost.
- **Cause:** `is_undone_by_restore` let wiped nodes deny their logs if most coordinators that answered had last seen an earlier generation whose logs existed.
  Nodes that were merely down satisfy that too.
- **Fix:** `forced_value.cpp` is as at a110803d again: a wiped node denies no log. The command keeps generation 3, and `recover` needs `--without-logs` and a loss id.
  The commit is still lost with all its logs, but only after the operator's consent.
- **Rejected, by reading:** Ignoring the wiped nodes only if an answering storage node has published the later generation. The command asks the named nodes, the
  coordinators and the logs, so a storage node that is unnamed or down would not prevent the loss.
- **Test:** `ReturningZones.ForcedChangeKeepsTheLaterStateIfAllItsLogNodesWereWiped` fails without the revert.
  On ten processes, `recover` listed the loss and changed nothing until it was accepted (2 of 2).
- **Cost:** `bug-wiped-log-node-blocks-restore.md` is open again. That bug is the lesser one, because a second restore of the snapshots loses nothing.
