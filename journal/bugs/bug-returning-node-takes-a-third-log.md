# A returning node causes a recovery for another node's third log

- **Found by:** seeds 640001814, 640002186 and 640003236 at 7361bd42.
- **Cause:** `is_move_justified()` repeats the placement as it was at the start of the generation, and gave the nodes that were dead then only a penalty.
  Since 2774daf8, the avoidance of a third log outranks a penalty. The returned node therefore won that placement too, and a recovery moved a log off an idle node.
- **Fix:** In that placement, such a node also counts as one that has just failed. A busy node still loses its third log.
- **Test:** `ReturningLogNode.MovesNoLogOffAnIdleNodeWithThree`.
