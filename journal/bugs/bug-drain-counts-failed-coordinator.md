# A drain reduced the coordinators to a set that counted a failed member

- **Found by** the simulator, with `--seed 320001552 --script partial_fault`.
- **Symptom.** One of five coordinators was wiped, another was drained 23 ms later, and a third was wiped. The cluster had no majority and stayed down.
- **Cause.** The controller removed the drained member at once. It refuses a set of four with a failed member, but had not yet detected the failure.
- **Fix.** The set shrinks only after each member that counts as alive has reported since the smaller set was first planned.
- **Tests.** `CoordinatorChangeRace.DrainAfterAnUndetectedFailureToleratesASecondFailure` and the seed failed before the fix.
- **Cost.** The removal of a coordinator without a replacement waits for a heartbeat and the next `maintenance_interval` (250 ms).
- **Limit.** Four coordinators tolerate one failure. Two failures after the removal still need `force-coordinators`.
