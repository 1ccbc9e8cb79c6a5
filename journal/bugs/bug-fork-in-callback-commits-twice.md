# After a `fork()` in a callback, the child sent its parent's commit too

- **Found by:** a model that tested the clients.
- **Symptom:** one increment left a counter at 2.
- **Cause:** the child returned from the callback into its copy of the event loop, with the parent's queue and sockets.
- **Fix:** in a child, the thread ends when the callback returns.
- **Test:** `test_application_is_unharmed[fork-in-callback]` fails on 0.2.0. The script passes.
- **Cost:** one load after each callback.
