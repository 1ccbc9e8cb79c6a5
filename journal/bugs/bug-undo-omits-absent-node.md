# The undo of a zone's drain left an absent node retired

- **Found by:** a model that tested the operator's procedures.
- **Symptom:** `drain --undo --zone` exited 0 while one node was down and the controller had changed. The node returned as retired.
- **Cause:** the register had only the ids of drained nodes, and the new controller did not know that node's zone.
- **Fix:** the register keeps the addresses and zones of the last 1,000 drained nodes, and an undo also selects from them.
- **Test:** `Drain.UndoOfAZoneCoversANodeThatTheControllerHasNeverSeen` fails without the fix.
- **Cost:** one more list in the register and in each view. An undo also lists the wiped nodes of earlier drains in its target.
