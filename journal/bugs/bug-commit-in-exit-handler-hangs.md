# A commit in an application's exit handler never completed

- **Found by:** a model that tested the fixes of the client library.
- **Symptom:** a host of plugins that had used OpenSSL hung at its exit, even without TLS.
- **Cause:** the fix in `bug-exit-during-handshake-crashes.md` stopped the loops, but left their queues open.
- **Fix:** the handler acts only if a database uses TLS, and then fails pending and later futures with 10310.
- **Test:** `test_commit_in_an_exit_handler_completes` hangs without the fix. The script passes.
- **Cost:** none.
