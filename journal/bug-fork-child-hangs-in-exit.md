# The child of a `fork()` hangs in `exit()` if the process used OpenSSL first

- **Found by:** a model that tested the fixes of the client library.
- **Symptom:** a child hung in 13 of 175 runs with 30 forks during TLS handshakes. 0.2.0 also hangs.
- **Cause:** `OPENSSL_cleanup` waits for a lock that one of the library's threads held at the fork. The library can disable that
  exit handler only if it is the first user of OpenSSL.
- **Fix:** none; the bug is open. Two options were considered, and neither was tried. An `_exit` in the library's handler would skip
  the application's earlier handlers. A lock that `fork()` takes would have to cover every OpenSSL call of the loops and their
  workers, destructors included. The child can call `_exit` or `exec`, as POSIX requires after the fork of a multithreaded process.
- **Test:** the known-issue script `fork_child_hangs_in_exit.py`, which is expected to fail.
