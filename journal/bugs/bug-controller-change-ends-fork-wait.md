# A change of controller ended the wait for a forked history

- **Found by:** a model that tested the fix for MTU black holes.
- **Symptom:** A restored cluster has met its abandoned history, and both wait. One controller pauses for 2.5 s or loses the election. Both histories then
  acknowledge commits until they meet again. The documented remedy, to stop one history, lost 7, 12 and 23 acknowledged keys in three runs.
- **Cause:** Only the controller's `HistoryConflictMonitor` held the conflict, and it checked for one only after its term had published a view. A successor therefore
  served until it found the conflict. The other controller resumed because the previous one no longer answered.
- **Fix:** The waiting recovery writes the other history's coordinators to the register (`ClusterState::conflicting_coordinators`), and a successor waits from its
  claim on. The wait ends once neither the other controller nor any of those coordinators has answered with the conflicting branch for 2 s. `HistoryConflictMessage`
  names the sender's coordinators, because a successor has no view by which the receiver could verify it. A recovery that learns of a conflict after its fence
  publishes no generation.
- **Tests:** `ForkWait.ContinuesAfterAChangeOfController`, five further `ForkWait` tests and `AbandonedMajority.SuccessorWaitsWhileTheRestoredHistoryServes` fail
  without the fix. On real processes with paused or killed controllers, 3 of 4 runs lost 5 to 43 keys without the fix. With it, neither history committed in 4 runs.
  A fifth failed in its setup, before the fork.
- **Cost:** One more field in the register and one in a message. The first commit follows the remedy after 2.1 to 2.9 s instead of at most 0.2 s. One running
  coordinator of the other history keeps up the wait, and `status` names it. A recovery without a conflict sends no further request.
- **Limits:** A partition of 2 s between the histories, or an outage of all coordinators and the controller of one, looks like the remedy and ends the wait. A term that
  ends between finding the conflict and writing it leaves no record. A controller of 0.2.0 ignores the record.
