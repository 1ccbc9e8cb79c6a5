# During an upgrade, logs returned to retired nodes

- **Found by:** a model that tested the fixes of machine replacement.
- **Symptom:** `drain` exited 0, a node of 0.2.0 became the controller and put all logs on the drained machines, and wiping those
  lost the database.
- **Cause:** 0.2.0 does not know the retired nodes.
- **Fix:** no drain finishes while the controller knows a node of 0.2.0, unless that is drained and down. For a node
  that is down and unknown to the controller, see [the refusal of logs](bug-retired-node-accepts-logs.md).
- **Test:** `Drain.WaitsWhileANodeOfAnEarlierVersionCanBecomeTheController` fails without the fix.
- **Cost:** drains finish only after the whole upgrade.
