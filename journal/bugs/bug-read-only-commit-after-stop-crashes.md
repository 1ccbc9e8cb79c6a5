# The commit of a read-only transaction aborted the process after a stop or a `fork()`

- **Found by:** a model that tested the clients.
- **Symptom:** `free(): invalid pointer` in `fdb_transaction_commit`, for example when a Java program returned from `main`
  while daemon threads ran transactions.
- **Cause:** such a commit completed its future on the application's thread, although the closing of the queue had completed it
  or was about to. Since the fix in `bug-second-callback-corrupts-heap.md`, the second completion freed the list's sentinel.
- **Fix:** while the loop runs, the commit returns a future that is created ready, which the network thread never sees. Afterwards
  it fails like every other operation; in Python it had succeeded for 10 s after the stop. No other function completes a pooled
  future on the application's thread, and a second completion fails an assertion.
- **Test:** `test_futures_fail_after_stop_and_fork` calls each function that starts an operation, and aborts without the fix.
  The `stop` cases of `test_pending_and_later_futures_complete` cover Python. Of 20 Java processes that ended during
  transactions, 17 aborted without the fix and none with it.
- **Cost:** such a commit allocates its future, and posts one command instead of two. The time was not measured.
