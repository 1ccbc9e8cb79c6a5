# The exit handler of the library drops pending callbacks

- **Found by:** a model that tested the clients.
- **Symptom:** With TLS, a later exit handler cancelled a watch and waited for its callback forever.
- **Cause:** The fix in `bug-commit-in-exit-handler-hangs.md` failed the futures, and discarded their callbacks.
- **Fix:** They run at the next `fdb_future_cancel` or `fdb_stop_network`. Running them at once could use state that the exit has
  destroyed.
- **Test:** `test_commit_in_an_exit_handler_completes` now also waits for a callback, and hangs without the fix. The script
  passes.
- **Cost:** An atomic load for each cancellation.
