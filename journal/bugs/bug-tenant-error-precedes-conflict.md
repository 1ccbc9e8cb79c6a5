# A transaction with an outdated read got a permanent tenant error

- **Found by:** a model that tested the clients (3 of 3, without a fault).
- **Symptom:** A retry loop that deletes a tenant if it is empty ended with `tenant_not_empty` after a concurrent write. One that writes if the tenant exists ended with `tenant_not_found`.
- **Cause:** The distributor checked the emptiness before the reads of keys. The commit proxy checked the tenant before the reads of the tenant map.
- **Fix:** The distributor commits the refusal as the request's outcome, which the resolvers check like the change. The commit proxy checks the map's reads first.
- **Tests:** Both `test_outdated_*` in `test_tenant_commits.py` failed before the fix.
- **Regression:** The first version also returned an expiry of that check. In a burst, the head of the queue is always nearly expired: a model that retested it got 212 of 950 answers in 200 s.
  Only a conflict now replaces the refusal (`test_refusal_is_final_if_its_reads_are_too_old_to_check`).
- **Cost:** One more delta for a refused deletion that has read keys.
