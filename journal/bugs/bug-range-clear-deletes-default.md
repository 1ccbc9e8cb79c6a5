# A range clear of the tenant map could include `default`

- **Found by:** a model that tested the clients.
- **Symptom:** After a clear, a set and a range clear of the entry of `default` in one transaction, that entry read as absent. The commit uses the same rule to delete tenants.
- **Cause:** The set did not reset the flag with which a single clear includes `default`.
- **Fix:** It now does.
- **Test:** `test_range_clear_omits_default_after_its_deletion_was_overwritten` failed before the fix.
- **Cost:** None.
