# Two lagging members wait forever for the lost logs of an ended generation

- **Found by** the loss oracle's seeds as a known issue, and again by a seed of the `restore` scenario.
- **Symptom.** After a staggered restore, two members of a team precede a generation whose logs are gone. The team keeps one current replica.
- **Cause.** Only a trim makes a member rebuild, and a team without a current majority releases nobody.
- **Fix.** A copy that has not advanced within an ended generation for 90 s counts as trimmed, if another node confirms a current copy of its ranges. No log is trimmed for that,
  and the old copy stays until the new one is verified.
- **Test.** `RecoverProcedure.TwoLaggingMembersRebuildWithoutLostEarlierLogs`.
