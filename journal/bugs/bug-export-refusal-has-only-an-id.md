# An export to another tenant's URL named that tenant only by its id

- **Found by:** a model tester, on real processes.
- **Cause:** The store's identity has no name, because it is not encrypted.
- **Fix:** The refusal names the command that lists the ids.
- **Test:** `tests/cluster/test_tenant_copies.py`.
- **Cost:** None.
