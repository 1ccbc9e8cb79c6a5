# Short log space cost a healthy member its copy

- **Found by:** a model that compared the guarantees with those of 0.4.0. It showed in the planner, and was not run on real processes. No release has this bug.
- **Symptom:** While log space was short, a running member with an intact copy was released as soon as its teammates had persisted a version that it had yet to apply.
  The loss of those two would then have lost commits, although only two zones had failed. The guarantees had gained a sentence that permitted it.
- **Cause:** The [fix for rebuilds that fill the logs](bug-rebuild-fills-logs.md) released every trailing member, although only those without a copy needed it.
- **Fix:** A member with a recoverable copy is released only after its hold timeout, as in 0.4.0.
- **Cost:** A slow member holds the logs until it counts as stalled, after 60 s of lag, and for 5 s more. If they fill meanwhile, growth pauses, as in 0.4.0.
- **Test:** `PlannerTest.TrailingMemberIsReleasedForLogSpaceOnlyWithoutARecoverableCopy`, and the seeded bug `trailing_copy_is_released`.
