# The child of a `fork()` hung in `exit()` if the process used OpenSSL first

- **Found by:** a model that tested the fixes of the client library.
- **Symptom:** a child hung in 13 of 175 runs with 30 forks during TLS handshakes. 0.2.0 also hangs.
- **Cause:** `OPENSSL_cleanup` waited for a lock that one of the library's threads held at the fork. The library can disable that
  exit handler only if it is the first user of OpenSSL.
- **Fix:** handshake steps, reads, writes, credential loads and deleters hold a shared lock, `OpenSslGuard`, which the library's
  fork handler takes exclusively. A network thread also frees its thread-local OpenSSL state under it. An `_exit` in the library's
  exit handler was rejected, because it would skip the application's earlier handlers.
- **Not covered:** OpenSSL code that an application's thread runs outside the library. This includes OpenSSL's thread-local
  destructor at the end of a thread that has opened a database.
- **Test:** `test_fork_interrupts_no_openssl_call` and `test_child_of_a_fork_during_handshakes_exits` fail without the fix. That
  model's program hung in 3 of 17 runs before, and in 0 of 109 after.
- **Cost:** `fork()` waits for running handshake steps, and TLS traffic waits for the fork. Each TLS read and write has two more
  atomic updates, also in a server. Neither was timed.
