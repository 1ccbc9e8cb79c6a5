# A cancelled member transfer lost acknowledged commits

- **Found by:** a model that tested repairs on real processes.
- **Symptom:** during a member transfer, a second zone was lost and the transferred node was down for 40 s. The source's ranges stayed
  unavailable, and after `recover`, 2 of 4 acknowledged commits were missing.
- **Cause:** the source's absent members counted, but only the destination's survivors did. So the moves were cancelled, and the team with the only
  current copy dropped it.
- **Fix:** the destination [owns the shards](bug-single-survivor-gives-up-copies.md) before a member is transferred, and such moves are never cancelled.
  Before that swap the source has all of its members, so only the loss of `replica_count` zones destroys its copies.
- **Test:** `CopyCount.MemberTransferOutlastsASecondZoneAndATimeoutOfTheTransferredNode`.
- **Cost:** none beyond that of the swap.
