# After a `fork()` in an exit handler, the child ran its parent's callbacks too

- **Found by:** a model that audited the C API for `bug-read-only-commit-after-stop-crashes.md`.
- **Symptom:** with TLS, `fdb_future_cancel` in the child ran a callback that was set before the fork.
- **Cause:** the child inherited the deferred callbacks of `bug-exit-skips-pending-callbacks.md`.
- **Fix:** the child discards them, as it does all other earlier callbacks.
- **Test:** `test_commit_in_an_exit_handler_completes` also forks, and fails without the fix.
- **Cost:** none.
