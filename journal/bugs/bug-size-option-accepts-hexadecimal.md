# Sizes and durations accepted hexadecimal numbers

- **Found by:** a model that tested the operator's tools.
- **Symptom:** `--storage 0x1B` set a quota of 1 byte.
- **Cause:** the validator took `x1B` for a unit, and `strtod` reads hexadecimal numbers too.
- **Fix:** a unit has only letters, and a fractional number must be decimal.
- **Test:** `test_hexadecimal_number_is_refused` fails on 0.2.0. The script passes.
- **Cost:** none.
