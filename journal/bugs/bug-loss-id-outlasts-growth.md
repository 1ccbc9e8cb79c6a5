# A loss id stayed valid after the loss had grown

- **Found by:** a model that read the forecast. Unit tests confirmed it.
- **Symptom:** After a listing, a paused node or a newer copy of other ranges returned, and showed that more commits were lost. The listed ids still accepted that.
- **Cause:** An id depended only on the versions that were kept.
- **Fix:** If a log group lacks the newest version, the ids include that version. The forecast lists known later commits as a loss of their own, whose id includes the last known committed version.
- **Rejected:** Including the last version of current logs. The recovery that records an acceptance has a later one, so no id would ever match. The listed team is suspended until a member returns, so its loss does not grow meanwhile.
- **Tests:** `SalvageTest.LossIdChangesIfANewerCopyOfOtherRangesReturns` and `LossForecastOfOneGroup.RequestIsRefusedIf*`.
- **Cost:** One more id to pass. If the node that knows the last version fails or restarts before the recovery ends, the command must be repeated.
