# A storage node of an abandoned history blocked the recovery

- **Found by** a model that read the recovery.
- **Symptom.** A storage node without a snapshot returned during a recovery of the restored cluster. Its generation id was lower, so it was
  admitted, and the recovery waited for a committed version that no log had.
- **Cause.** The recovery compared versions without their timelines.
- **Fix.** Only versions of the last generation's timeline count. A node of 0.2.0 reports none, and always counts.
- **Test.** `SingleHistory.CommittedVersionOfAnAbandonedTimelineBlocksNoRecovery` failed before the fix.
- **Cost.** None.
