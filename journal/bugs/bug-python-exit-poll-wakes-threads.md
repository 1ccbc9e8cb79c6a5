# Python aborted if an `atexit` handler polled futures that daemon threads also polled

- **Found by:** a model that retested the fixes of the library's exit.
- **Symptom:** `Fatal Python error: _enter_buffered_busy` in 18 of 60 exits.
- **Cause:** the fix in `bug-python-finalizer-hangs-at-exit.md` marked a future as ready when the exiting thread polled it. The
  other threads saw that, and printed tracebacks during the finalization.
- **Fix:** the poll changes nothing. During the delay a future is ready only for a thread that has called `fdb_stop_network`. Its
  getters return 10310 on any thread, because that thread may pass it on.
- **Test:** `test_poll_of_the_exiting_thread_wakes_no_other_thread` fails without the fix. In a rerun, that model's script aborted in
  3 of 60 exits before, and in 0 of 60 after.
- **Cost:** for up to 10 s after the stop, two Python threads can disagree on whether a future is ready.
