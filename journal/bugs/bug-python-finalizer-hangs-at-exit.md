# A Python process never exited if a `__del__` waited for a future

- **Found by:** a model that tested the fixes of the client library.
- **Symptom:** the process hung if a global object used the database during the finalization. 0.2.0 gave 10310.
- **Cause:** futures stay pending for 10 s after the stop (`bug-python-exit-aborts.md`), and Python's callbacks are then discarded
  (`bug-callback-after-python-finalization.md`). The binding waits through such a callback.
- **Fix:** a thread that has called `fdb_stop_network`, as the finalizing one has, is exempt from the delay. Once the loop has ended,
  a future fails as soon as that thread polls it, blocks on it or sets a callback. This includes futures from before the stop.
  Not covered: a `__del__` that waits for the effect of an earlier Python callback, which is still discarded.
- **Test:** the `finalizer` cases of `test_waits_of_the_exiting_thread_fail` hang without the fix. The script passes with a write
  and with a read-only commit.
- **Cost:** a thread-local load for each poll of a pending future.
