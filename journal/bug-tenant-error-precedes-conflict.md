# A transaction with an outdated read got a permanent tenant error

- **Found by:** a model that tested the clients (3 of 3, without a fault).
- **Symptom:** A retry loop that deletes a tenant if it is empty ended with `tenant_not_empty` after a concurrent write. One that writes if the tenant exists ended with `tenant_not_found`.
- **Cause:** The distributor checked the emptiness before the reads of keys. The commit proxy checked the tenant before the reads of the tenant map.
- **Fix:** The distributor commits the refusal as the request's outcome, which the resolvers check like the change. The commit proxy checks the map's reads first.
- **Tests:** Both `test_outdated_*` in `test_tenant_commits.py` failed before the fix.
- **Cost:** One more delta for a refused deletion that has read keys. In a burst, it can also get `transaction_too_old`:
  950 such retry loops took 26 s instead of 13 s (one run each, on loaded cores).
