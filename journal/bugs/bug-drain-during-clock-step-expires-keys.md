# A drain of all coordinators during a clock step expired keys

- **Found by:** a model that tested the code.
- **Symptom:** One drain replaced all three coordinators while the wall clocks were two days ahead, and 1,000 keys with a day to live were deleted.
- **Cause:** The first version of [the cluster clock](../cluster-clock.md) read only current coordinators. None had an anchor, so their wall clocks counted as the elapsed time.
- **Fix:** A former coordinator keeps its anchor, and readers ask it, until most of the new ones have theirs.
- **Tests:** `ClockStep.TheElapsedTimeOutlastsAReplacementOfAllCoordinators`.
- **Cost:** An address in each anchor.
