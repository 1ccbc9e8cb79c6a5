# A deletion on an unavailable team delayed other deletions

- **Found by:** a model that tested the clients.
- **Symptom:** With all members of one team paused and two deletions of its tenant running, a deletion on a healthy team took 7 to 39 s.
- **Cause:** One mutex covered the lock, the emptiness check and the removal of every deletion. A check of an unreachable tenant held it for 15 s.
- **Fix:** Only deletions that share a tenant exclude each other (`TenantMutex`). Each deletion keeps its own count of foreign deltas. With the shared count, a second
  deletion would hide from the first that a deposed distributor had unlocked its tenant, and the first would remove an acknowledged write.
- **Tests:** `BlockedDeletion.DoesNotDelayDeletionsOnOtherTeams` failed before the fix. `RepeatsItsCheckAfterAForeignUnlock*` fails with the seeded bug `emptiness_check_outlives_foreign_unlock`.
- **Cost:** Concurrent deletions queue their deltas together, so each tenant stays locked for longer. That delays the writes of one that proves not to be empty.
