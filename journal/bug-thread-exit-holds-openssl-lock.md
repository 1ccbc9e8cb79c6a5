# A forked child inherited the OpenSSL lock of an ending thread

- **Found by:** a model that retested the [lock around OpenSSL calls](bug-fork-child-hangs-in-exit.md) (24 of 669 runs).
- **Symptom:** The child hung in OpenSSL if a thread that had opened a TLS database ended during the `fork()`.
- **Cause:** Loading the credential left OpenSSL state on that thread. OpenSSL frees it at the thread's end, under a global lock.
- **Fix:** The library frees that state directly after the load.
- **Test:** `test_fork_interrupts_no_openssl_call` now opens the database on a thread that ends, and failed before the fix.
- **Cost:** `fdb_create_database` with TLS resets the calling thread's OpenSSL error queue and random generators.
