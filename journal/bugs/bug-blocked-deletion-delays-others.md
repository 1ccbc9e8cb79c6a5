# A deletion on an unavailable team delays other deletions

- **Found by:** a model that tested the clients.
- **Symptom:** With all members of one team paused and two deletions of its tenant running, a deletion on a healthy team took 7 to 39 s.
- **Cause:** One mutex covers the lock, the emptiness check and the removal of every deletion. A check of an unreachable tenant holds it for 15 s.
- **State:** Open. Ending the check at the request's expiry would still let the resent deletions take turns.
- **Failed attempt:** c76ce034 excluded only deletions that share a tenant. All deletions of a burst then queued their deltas together, and each removal expired behind the others' locks.
  A model that retested it added 10 ms to each sync: 25 of 600 deletions finished in 45 s instead of 415, and a creation took 21.7 s instead of 0.13 s.
  That needs only plain use, so the commit was reverted. A fix must also keep a removal ahead of later locks, and give each deletion its own count of foreign deltas.
- **Test:** `DeletionKnownIssue.DeletionOnAnUnavailableTeamDelaysThoseOnOtherTeams`, an expected failure.
