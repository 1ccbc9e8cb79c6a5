# A recovery moves roles off a node that is no longer slow

- **Found by:** seed 700485 of a build just before 3f3b6ed6, as a second recovery after a node's return.
- **Cause:** A slow node stays *avoided* for up to 30 minutes. If it became fast again during `placement_improvement_delay`, the move lost its reason, but `is_move_justified()`
  still counted the avoidance as contention. The recovery then ran with the reason "less busy nodes are available".
- **Fix:** That comparison counts only the nodes that were avoided when the generation began.
- **Test:** `BrieflySlowMachine.KeepsItsRoles`.
