# Rebooted coordinators overruled one that knew the elapsed time

- **Found by:** a model that tested the code.
- **Symptom:** Two of three coordinators rebooted with clocks two days ahead. The third answered 0.1 s late, and 1,000 keys with a day to live were deleted.
- **Cause:** One comparison without an anchored reply took the wall clocks as the elapsed time, and anchored them. Seeds missed it, because a simulated power loss ended the error of the clock.
- **Fix:** While only silent nodes may have a valid anchor, the time is unknown. The controller gives them up after 30 comparisons. A simulated error now outlasts a power loss.
- **Tests:** `ClockStep.RebootedCoordinators*`.
- **Cost:** If all coordinators that remain are new or have rebooted, as after some forced changes, expiry and sets with a time to live wait 30 to 60 s.
