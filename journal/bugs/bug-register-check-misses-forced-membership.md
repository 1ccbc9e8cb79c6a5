# The register check rejects a valid vote after a forced change (simulator only)

- **Found by** a model that ran fresh simulator seeds: 920001303 and 920002268 on a790f43.
- **Symptom.** `register: m2n0 votes after a restart, and has read only 3 intact peers`, just after `force-coordinators` had replaced five coordinators by four.
- **Cause.** The check was wrong, not the product. In both seeds the voter had the forced value, adopted from all three of its peers in the new set, and so
  was caught up. It then granted a controller's claim that still named the old five. A caught-up node may vote in every set, and the controller repeated
  its claim on the four. The check permits this for the memberships that it knows, but it recorded them when a write was sent, and the operator's
  transport has no message tap. So it knew no membership that the operator had written.
- **Fix.** `RegisterInvariants` records a membership when a node receives the write. The rule for adoptions is unchanged.
- **Test.** Both seeds fail with the old check and pass with the new one on the same product code. With the new check, the first failing seed is 19 for the seeded bug
  `coordinator_votes_before_adoption`, 42 for `coordinator_caught_up_by_any_set` and 3 for `coordinator_adopts_from_restarted_peers`.
  188 seeds did not catch `coordinator_adopts_from_damaged_peer`, which names a unit test; they were not run with the old check.
- **Remaining gap.** The checks of sent register requests (the order of a change's steps, and a write's claimed sets) still do not cover the operator's requests.
