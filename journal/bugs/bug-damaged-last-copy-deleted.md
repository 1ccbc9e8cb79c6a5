# A damaged copy or log with lost commits was deleted

- **Found by:** a model that tested the operator's tools (`damaged_last_copy_deleted`), and one that tested the core
  (`damaged_log_with_lost_commits_is_deleted`).
- **Symptom:** after a restore of the other nodes, 16 damaged bytes made a node delete its intact tables, the last copy of later commits.
- **Cause:** an engine that cannot be opened has no version, and version 0 is in every history. Damage can hide a log's end too.
- **Fix:** the storage manifest records the last recovery that may have lost commits and that the copy has followed. An unreadable copy
  without that record is quarantined. So is a damaged log from before such a recovery.
- **Test:** `LastCopy.DamagedCopyWithLostCommitsIsQuarantined` failed before the fix. `LastCopy.DamageAfterAPowerLossQuarantinesNothing` bounds it.
- **Cost:** one manifest field, and one manifest write after each such recovery. Damage that coincides with a power loss of all logs
  leaves a quarantine, even if nothing was lost.
