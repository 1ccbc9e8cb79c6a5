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

## Still open: a handler that waits for another thread

The handler joins a thread that waits for a future, or needs a lock of such a thread. All pending futures fail after 10 s, the handler
returns, and the interpreter finalizes while other daemon threads print their uncaught errors. The known-issue script
`python_exit_handler_joins_thread.py` aborted in 5 of 8 exits.

The abort is CPython's. After the exit handlers, `Py_FinalizeEx` (`Python/pylifecycle.c`) makes every other thread end when it next
takes the GIL, even if it holds the lock of `sys.stderr`. `_enter_buffered_busy` (`Modules/_io/bufferedio.c`) waits 1 s for that lock
and aborts. Python 3.11.7 does so without the library, if semaphores replace the futures (first row below).

The library must wake the thread that the exit depends on, or the process hangs. It cannot tell which one that is, because the
binding waits on its own semaphores. Waking one thread at a time was tried in that program without the library:

| Interval between the wake-ups of 32 threads | The handler's time after its join | Aborts in 300 exits |
|---|---|---|
| None | None | 187 |
| 10 ms | None | 6 |
| 10 ms | 0 to 50 ms | 31 |

That only makes the race rarer, and delays the exit in proportion to the number of futures, so it was not adopted. An application
avoids the abort if its daemon threads catch `FDBError` without printing, or if it registers its handler after `fdb.api_version`.
