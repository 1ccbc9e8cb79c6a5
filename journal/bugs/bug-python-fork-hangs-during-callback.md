# The child of `os.fork()` could hang in Python 3.11 with several network threads

- **Found by:** a model that tested the fix in `bug-fork-child-hangs-in-exit.md`.
- **Symptom:** a program forked for 3 s while a thread read. A child hung in 3 of 12 runs with three network threads, and in 0 of 24
  with one or two. Those runs were without that fix; it also occurred with it.
- **Cause:** in all four backtraces, CPython 3.11.7's `PyOS_AfterFork_Child` waits for a lock in `_PyThreadState_DeleteExcept`. An additional network thread
  had no thread state, so ctypes created one in each callback, which takes that lock without the GIL.
- **Fix:** each additional network thread creates one thread state when it starts, under the mutex that the library holds across `fork()`. It needs Python 3.9 or later.
- **Tests:** `test_additional_network_threads_keep_their_thread_states`, and the script `python_fork_hangs_during_callback`.
- **Cost:** none known. A `threading.local` of a callback now lasts, as on the first network thread.
