# A change of controller ends the wait for a forked history (open)

- **Found by:** a model that tested the fix for MTU black holes.
- **Symptom:** A restored cluster has met its abandoned history, and both wait. One controller pauses for 2.5 s or loses the election. Both histories then
  acknowledge commits until they meet again. The documented remedy, to stop one history, lost 7, 12 and 23 acknowledged keys in three runs.
- **Cause:** Only the controller's `HistoryConflictMonitor` holds the conflict, and it checks for one only after its term has published a view. A successor therefore
  serves until it finds the conflict. The other controller resumes because the previous one no longer answers.
- **Fix:** None was tried. The conflict must outlive the term, and the other history must follow the change of controller.
- **Test:** `ForkWaitKnownIssue.ChangeOfControllerEndsTheWait`, an expected failure.
