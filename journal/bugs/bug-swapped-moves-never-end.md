# Swapped moves waited for a member transfer that was impossible

- **Found by:** a model that retested [the swap](bug-single-survivor-gives-up-copies.md) on real processes.
- **Symptom:** without a spare, a zone and then the transferred node were lost, and the source's last survivor was drained or full. The swapped shards
  stayed in both teams, also after a drain of the lost nodes. A full owner had the same effect.
- **Cause:** `can_replace_copies` held a shard while the other team had a survivor in a further zone, on the assumption that this survivor would be
  transferred. The planner transfers no member that is drained or lacks space, and none to a team that cannot receive shards.
- **Fix:** the mover no longer predicts a transfer. The owner keeps a swapped shard once it has the required copies and at least as many survivors as
  the other team, whose survivors then become spares. The old condition remains only for the destination on a tie, so that it does not undo a swap.
- **Rejected:** sharing the planner's test of a member. The planner has further conditions on both teams, and each would cause the same wait.
- **Tests:** the three `CopyCount.SwappedMovesEnd*` tests fail without the fix.
- **Cost:** none. The required number of copies is unchanged.
