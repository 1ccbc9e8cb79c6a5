# A member transfer deadlocks when the source's last member fails

- **Found by:** a model that retested the fixes.
- **Symptom:** After the loss of a second zone, the source's ranges stayed unavailable until `recover`, although the destination
  had a current copy.
- **Cause:** The transferred node replaced its copy only once the owner confirmed another, and the owners switched only once that
  node had its new copy.
- **Fix:** For a replacement, the destination of a moving shard may confirm instead.
- **Test:** `CopyCount.MemberTransferFinishesAfterTheLossOfASecondZone` fails without it. The script passes after 39 s.
- **Cost:** None. Those ranges stayed unavailable until the rebuild ended. [A swap](bug-single-survivor-gives-up-copies.md) now keeps
  them readable without giving up the source's absent copies.
