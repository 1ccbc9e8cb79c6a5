# A hung disk in every team blocked the repair

**Found by** a model that made random seeds require the repair after a permanently hung disk again. One seed of over 500 failed.

**Symptom.** Two teams without a spare each had a member with a hung disk. Both kept two copies, although four healthy nodes could form a whole team.

**Cause.** That repair evacuates one team to the other. A team with a stalled member received no shards, and neither did one with a running member
that was released. Moves do not wait for a released member, so neither rule is needed after the release.

**Fix.** Only surviving members decide whether a team can receive (`can_receive_shards`, `NodeCensus::are_all_survivors_alive`).

**Test.** `HungDiskRepair.CompletesIfTheOtherTeamHasAHungDisk`, which failed before the fix. It has not been tried on real processes.

**Cost.** None in formats. The repair begins only with the release, 60 s after the member became suspect.
