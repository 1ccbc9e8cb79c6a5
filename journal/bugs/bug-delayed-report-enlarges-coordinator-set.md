# A delayed report of a dead coordinator enlarged the set

- **Found by:** seed 202 at 1ff6586a and seed 740003074. Four zones stayed short of `fully replicated`, with one dead coordinator of five.
- **Cause:** A machine failed, and its replacement registered in a new zone. Growth awaited a later report of each member, but a report that TCP had held back counted as one. The controller then added the new node instead of keeping it for the vacancy.
  The trace of the second seed fits a retransmission after a partition of 24 ms; the first seed was not replayed.
- **Fix:** Before the set grows, its live members must answer a ping that follows the last registration. The nodes with which a cluster is created are exempt.
- **Cost:** A round trip. The set does not grow while the controller cannot connect to a live member, and each update of the register then waits 0.4 s.
- **Test:** `GrayFailure.DelayedReportsOfADeadCoordinatorDoNotEnlargeTheSet` ends with five coordinators without the fix. The second seed passes, but other changes of timing had already hidden its failure.
