# The child of `os.fork()` can hang in Python 3.11 with several network threads (open)

- **Found by:** a model that tested the fix in `bug-fork-child-hangs-in-exit.md`.
- **Symptom:** a program forked for 3 s while a thread read. A child hung in 3 of 12 runs with three network threads, and in 0 of 24
  with one or two. Those runs were without that fix; it also occurred with it.
- **Cause:** in all four backtraces, CPython 3.11.7's `PyOS_AfterFork_Child` waits for a lock in `_PyThreadState_DeleteExcept`. Its
  likely holder is an additional network thread, for which ctypes creates a thread state in each callback, without the GIL.
- **Fix:** none was tried. The `spawn` start method does not run that code.
- **Test:** `python_fork_hangs_during_callback.py` is the expected failure.
