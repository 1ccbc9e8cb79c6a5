# `get_approximate_size` omitted changes of tenants

- **Found by:** a model that tested the bindings.
- **Symptom:** the size was 0 for a transaction that the size limit then refused.
- **Cause:** writes of the tenant map are not in the write buffer.
- **Fix:** the C API adds the special keys and range bounds that the attempt writes.
- **Test:** `test_approximate_size_includes_a_tenant_change`.
- **Cost:** none. A range clear counts as its bounds, although its request lists each deleted tenant.
