# A simulated clock step outlasted the reboot of all coordinators

- **Found by:** `cirruskv-sim --seed 10 --workload expiry`, which reported that sessions remain.
- **Cause:** The fault, not the product. All wall clocks stepped back by 951 s, and the cluster then lost power. The guarantee excludes a step during which every coordinator reboots, so the fault is meant to end then.
  But it ended only after the last coordinator had started again. The others had started with the wrong time and continued it, so the earlier keys were 951 s late. A forward step would expire them early.
- **Fix:** The step ends once no coordinator with an anchor has power, and so before they start. The workload's checks are unchanged.
- **Rejected:** An allowance for the delay in the audit would not cover a forward step.
- **Remaining:** If most coordinators reboot during a step, get no new anchor, and the last one then loses power, they have still started with the wrong time. No seed has shown that.
- **Test:** that seed, with the code of that time. Later changes gave it other faults.
