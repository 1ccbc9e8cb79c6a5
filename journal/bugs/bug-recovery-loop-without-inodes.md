# A log node without free inodes caused one recovery after another

- **Found by:** a model that retested fa5c7bd2, which caused the loop. Before it, the first recovery never ended.
- **Symptom:** A log node was drained, and the other one of its zone had free bytes but no inodes. The cluster made 128 and 149 recoveries in 40 s. No commit was lost.
- **Cause:** The controller forgot the failed recruitment as soon as the node reported free bytes, and the drain outranks the node's penalty.
- **Fix:** It also remembers the failure during a backoff, which doubles with each retry. That covers every cause of `ENOSPC` that
  the free bytes do not show, which a check of `f_favail` would not.
- **Tests:** `FullDisk.DrainRetriesANodeThatCannotCreateALogWithBackoff` makes 240 recoveries without the fix. `PlacementAfterLackOfSpace` tests the ranking.
- **Cost:** After inodes are freed, the drain can wait for the rest of the backoff: 30 s at first, and up to 16 minutes. Between attempts, `status` does not name the lack of inodes.
