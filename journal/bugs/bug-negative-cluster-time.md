# A reboot to 1970 made the cluster's time negative, and stopped expiry for good

- **Found by:** a model that read the clock code; reproduced in the simulator.
- **Symptom:** The cluster had accepted a forward step of 48 h. All machines then rebooted with clocks at 1970, which were set later. A key with a time to live of 3 s did not expire, and an older key's had grown by 60 years.
- **Cause:** The time is the wall clock less the accepted steps, so it was negative. The controller anchored it, and took the setting of the clocks for a further step.
- **Fix:** A negative time is no measurement, so nothing anchors it. A rebooted coordinator whose first clock gave such a time counts with its current clock.
- **Test:** `ClockStep.ARebootToTheEpochAfterAnAcceptedStepMakesNoTimeNegative`.
- **Cost:** Until the clocks are set, the time is unknown: nothing expires, and a commit with a time to live waits.
- **Limit:** Without an accepted step, a reboot of all coordinators to 1970 is a backward step like any other.
