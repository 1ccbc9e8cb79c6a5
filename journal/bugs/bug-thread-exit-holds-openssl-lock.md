# A forked child inherits the OpenSSL lock of an ending thread

- **Found by:** a model that retested the [lock around OpenSSL calls](bug-fork-child-hangs-in-exit.md) (24 of 669 runs).
- **Symptom:** The child hung in OpenSSL if a thread that had opened a TLS database ended during the `fork()`.
- **Cause:** Loading the credential left OpenSSL state on that thread. OpenSSL frees it at the thread's end, under a global lock.
- **Failed attempt:** 669650ea freed that state directly after the load, and no child hung in 489 runs. But it also freed the application's own state on that thread:
  a host that kept the pointer of `RAND_get0_private` crashed in 5 of 5 runs. The commit was reverted.
- **Untried:** Loading the credential on another thread. That might deadlock a plugin that opens a database while it holds the loader's lock.
- **Fix:** The library has a [private OpenSSL](../portable-client.md), whose locks the child never takes.
- **Test:** `test_library_uses_no_openssl_or_libstdcxx_of_its_host`.
