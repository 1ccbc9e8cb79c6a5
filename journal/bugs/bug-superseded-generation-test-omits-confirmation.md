# A test forced the coordinators without the confirmation that the manual requires

- **Found by** a full CI. The defect is in the test; the node's refusal was correct.
- **Symptom.** `test_superseded_generation_ends_for_good_at_its_first_contact` pauses the only coordinator, and runs `force-coordinators` on node 1.
  The command failed with `process_behind`: the node "reaches no majority of the coordinators".
- **Cause.** With TLS, `force-coordinators` after the loss of the coordinators' majority needs `credential confirm` (docs/security.md). The test omitted it,
  and passed only while node 1 still had the 10 s `RevocationLease` of an earlier exchange of revocation lists. Nothing in the test established that lease.
  A node attempts the exchange at its start, and then at each whole second of the monotonic clock, which was at .692 of the wall clock's second.
  Node 1 started at 42.685 and node 0 at 42.731, so the attempts at the start and at 42.692 found no coordinator. The test paused node 0 before 43.587,
  ahead of the attempt at 43.692. Node 1 had never read the coordinator's list. A stall of 10 s after the pause has the same result.
- **Wrong guess.** That load had delayed the test. It failed because its set-up took under a second; 30 parallel runs on 4 cores all passed.
- **Fix.** The test confirms the administrator's credential on node 1 after the pause, as an operator does. No assertion or timeout changes. The assertions concern
  node 0 and a tenant credential, which that confirmation does not cover. The script `abandoned_generation_accepts_revoked_credential` had the same omission.
  The manual now says what counts as contact with the coordinators.
- **Rejected.** Waiting for an exchange before the pause leaves the 10 s limit. Renewing the lease from a view is unsafe: a resumed node believes
  for a moment that its view is current ([the lease](../revocation-lease.md)).

Failures in parallel runs on 4 cores, at a load average of about 55 on 32 cores. A temporary pytest plugin imposed the schedules.

| Schedule | Before | After |
|---|---|---|
| Node 1 starts first, and node 0 at a whole second of the monotonic clock | 7 of 30 | 0 of 30 |
| A stall of 11 s after the pause | 6 of 6 | 0 of 30 |
| Unmodified | 0 of 30 | 0 of 30 |
