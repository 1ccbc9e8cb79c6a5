# A commit applied after it had failed with 1022

- **Found by:** a model that tested the clients (`commit_applies_after_fatal_error`).
- **Symptom:** a client's connections led to another cluster for 0.8 s, while its commit was delayed. It got
  `commit_unknown_result_fatal`, another client read the key as absent, and the commit then applied.
- **Cause:** the lookup took `wrong_cluster` as proof that the client's cluster had stopped. Tenant changes did the same.
- **Fix:** every refusal gives `commit_outcome_denied`, which permits a later application. After `wrong_cluster`, a commit's lookup
  first continues for `max_commit_expiry`. It returns 1022 only after a read version at or above the expiry.
- **Test:** `RefusingNode.RefusalOfAllCoordinatorsDeniesTheOutcome`. The recreation scenario expects the new code, and rejects 1022.
- **Cost:** a commit in flight while its cluster is created again fails with 10300 instead of 1022, up to 5 s later.
