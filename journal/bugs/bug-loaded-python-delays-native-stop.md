# A C client's futures stayed pending after the stop if its process contained Python

- **Found by:** a model that audited the C API for `bug-callback-after-python-finalization.md`.
- **Symptom:** futures failed, and their callbacks ran, 10 s after `fdb_run_network` had returned.
- **Cause:** the fix in `bug-python-exit-aborts.md` took a CPython symbol in the process for a use of the Python binding.
- **Fix:** the delay applies only if a thread of the interpreter calls `fdb_run_network`.
- **Test:** `test_interpreter_does_not_delay_the_stop_of_a_native_client` fails without the fix.
- **Cost:** none.
