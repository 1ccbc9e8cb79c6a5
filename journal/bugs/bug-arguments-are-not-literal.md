# Commands changed their arguments

- **Found by:** two models that tested the operator's tools (`tenant_delete_strips_brackets`, `empty_tenant_option_uses_default`).
- **Symptom:** `tenant delete '[shop]'` deleted `shop`, and `shell --tenant ''` cleared keys of `default`.
- **Cause:** CLI11 reads `[a,b]` as a list, and each command took an empty string for an absent option. CLI11 also drops `++`, and
  takes the next argument as the value of `--option=`.
- **Fix:** `parse_literal_arguments` hides those forms from CLI11 for every option of every command, and refuses empty values.
  Only `--credential ''` keeps its meaning, which is no TLS.
- **Test:** `test_tenant_names_are_taken_literally` and `test_empty_value_is_refused` fail on 0.2.0. Both scripts pass.
- **Cost:** scripts that pass an empty value must omit the option.
