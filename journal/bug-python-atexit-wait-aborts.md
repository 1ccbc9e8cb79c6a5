# A Python process aborted if an `atexit` handler waited for a future

- **Found by:** a model that tested the fixes of the client library.
- **Symptom:** with daemon threads that waited for watches, the exit took 10 s, and 15 of 30 ended with
  `Fatal Python error: _enter_buffered_busy`.
- **Cause:** the handler ran after the binding's, so its future failed together with all others. The finalization then began just
  as the daemon threads woke, which the delay in `bug-python-exit-aborts.md` was meant to prevent.
- **Fix:** that of `bug-python-finalizer-hangs-at-exit.md`. Only the handler's future fails. Its earlier callbacks keep the delay,
  because a daemon thread may wait for the same future.
- **Test:** the `exit-handler` cases of `test_waits_of_the_exiting_thread_fail` fail without the fix. The script has 6 clean exits
  of 6.
- **Cost:** none beyond that fix.
- **Still open:** a handler that joins another thread which waits for a future. The library cannot tell which thread the exit
  depends on. The known-issue script `python_exit_handler_joins_thread.py` aborted in 5 of 8 exits.
