# A deletion on an unavailable team delays other deletions

- **Found by:** a model that tested the clients.
- **Symptom:** With all members of one team paused and two deletions of its tenant running, a deletion on a healthy team took 7 to 39 s.
- **Cause:** One mutex covers the lock, the emptiness check and the removal of every deletion. A check of an unreachable tenant holds it for 15 s.
- **Fix:** A `DeletionGuard` excludes only deletions of the same tenants. Two deletions run at a time, and one whose check has taken 50 ms no longer counts. Each has its own count of foreign deltas.
- **Failed attempt:** c76ce034 excluded only deletions that share a tenant. All deletions of a burst then queued their deltas together, and each removal expired behind the others' locks.
  A model that retested it added 10 ms to each sync: 25 of 600 deletions finished in 45 s instead of 415, and a creation took 21.7 s instead of 0.13 s.
  That needs only plain use, so the commit was reverted.
- **Tests:** `BlockedDeletion.DelaysNoDeletionOnAnotherTeam`, and `BlockedDeletion.BurstWithSlowCommitsFinishesAndDelaysNoCreation` for the failed attempt.
