# A salvage replaced current copies by one from before a restore

- **Found by:** a model that tested the operator's tools.
- **Symptom:** `recover` from a current log lost an acknowledged commit that three running copies held.
- **Cause:** The planner compared the versions of different histories. Two version jumps made the abandoned copy look newer.
- **Fix:** A copy beyond the logs is newer only if this forced recovery cut it off. Any other counts up to the version at which its history
  forked, and using it is a loss that the operator must accept.
- **Test:** `SalvageTest.UnlistedTimelineIsNewerOnlyIfItSharesTheLastBranch`.
- **Cost:** If the register is old, and all logs restarted both before and after its last write, a newer copy cannot prove its descent. It is
  then quarantined in favor of a copy that follows the logs.
