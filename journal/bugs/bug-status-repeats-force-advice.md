# `status` advised `force-coordinators` after it had succeeded

- **Found by:** a model that tested the operator's tools.
- **Symptom:** While the recovery waited for `recover`, an operator who followed `status` repeated the other command.
- **Cause:** The advice counted the coordinators of the last view, which predates the change.
- **Fix:** It is omitted once a running recovery has claimed the register.
- **Test:** `CoordinatorProblem.EndsOnceARecoveryHasClaimedTheRegister` fails without it. The script passes.
- **Cost:** None.
