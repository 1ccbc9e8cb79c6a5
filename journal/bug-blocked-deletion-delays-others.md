# A deletion on an unavailable team delays other deletions

- **Found by:** a model that tested the clients.
- **Symptom:** With all members of one team paused and two deletions of its tenant running, a deletion on a healthy team took 7 to 39 s.
- **Cause:** One mutex covers the lock, the emptiness check and the removal of every deletion. A check of an unreachable tenant holds it for 15 s.
- **State:** Open; no fix was tried. Ending the check at the request's expiry would still let the resent deletions take turns. A fix needs exclusion
  per tenant, also for the shared record of empty tenants, which keeps a deletion from removing an acknowledged write.
- **Test:** `DeletionKnownIssue.DeletionOnAnUnavailableTeamDelaysThoseOnOtherTeams`, an expected failure.
