# A log node stayed avoided after its space was freed

- **Found by:** a model that retested 6d08964e, which caused it.
- **Symptom:** A recovery waited 45 s for a full log node, whose disk was later emptied. When the other log node of the zone ran low on space or was drained,
  writes failed with `disk_full`, or the drain waited, throughout 170 s. No data was lost.
- **Cause:** The controller remembered the lack of space for the node's fault penalty, which each timeout of the blocked recovery doubled, up to 16 minutes.
- **Fix:** The backoff no longer depends on the penalty. It ends once the node's space stops being low, and only a failed retry after its expiry doubles it.
- **Tests:** `PlacementAfterLackOfSpace.FreedSpaceEndsTheBackoff` and `OnlyARetryAfterTheBackoffDoublesIt` fail without the fix.
- **Cost:** A node without inodes gets one more attempt whenever its space stops being low. No report shows freed inodes, so those still wait for the backoff.
