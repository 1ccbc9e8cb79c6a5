# An empty `CIRRUSKV_TENANT` selected the tenant `default`

- **Found by:** a model that tested the clients. 0.2.0 has it too.
- **Symptom:** `CIRRUSKV_TENANT="$UNSET" cirruskv shell -e 'clearrange a z'` cleared the range in `default`.
- **Cause:** The shell and `libfdb_c.so` took an empty variable for an unset one.
- **Fix:** Both refuse it, through one function.
- **Test:** `test_empty_tenant_variable_is_refused` and `test_empty_tenant_variable_fails_the_open` fail without it. The script passes.
- **Cost:** A program that sets the variable to an empty value must unset it instead.
