# A step of the wall clocks expired keys early

- **Found by:** a model that tested the code.
- **Symptom:** Two of three wall clocks were two days ahead for 3 s, and every key with a day to live was gone.
- **Cause:** `ClusterClock` accepted any median.
- **Fix:** [The cluster clock](../cluster-clock.md) also needs the elapsed time of the anchored boot clocks.
- **Tests:** `ClockStep.*`, and the fault `wall_clock_step` in seeds.
- **Cost:** The controller reads the coordinators' clocks once a second, and writes the register once more after a coordinator has changed or rebooted.
  A lasting backward step delays existing keys by that step, because it [looks like a forward jump of the boot clocks](../cluster-clock.md).
- **Limit:** After a reboot of all coordinators, only their wall clocks measure the outage.
