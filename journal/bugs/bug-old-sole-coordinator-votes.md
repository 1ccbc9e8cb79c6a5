# A disk from the time of a sole coordinator voted in a later set

- **Found by** a model that tested the core.
- **Symptom.** A cluster grew from one coordinator to five. The first node returned on a snapshot from before the growth, and formed a majority
  with two that had missed the last generation. Its commits were gone.
- **Cause.** A sole coordinator adopts from nobody. That counted as catching up, which permits votes in every set.
- **Fix.** An adoption without peers permits votes in that set only.
- **Test.** `SoleCoordinator.OldDiskAdoptsBeforeItVotesInALaterSet`.
- **Cost.** A restarted sole coordinator adopts once more when the set grows. Until it hears of the later set, the old disk still votes in its own.
