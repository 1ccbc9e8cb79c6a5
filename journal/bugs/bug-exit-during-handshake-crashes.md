# A process that had used OpenSSL first crashed at its exit

- **Found by:** a model that tested the clients.
- **Symptom:** over half of the exits during a TLS handshake ended with SIGSEGV or SIGABRT. This may be the unexplained crash in
  `bugs-client.md`; that is not shown.
- **Cause:** `OPENSSL_INIT_NO_ATEXIT` works only in the process's first call, so OpenSSL freed its state under the library's
  threads.
- **Fix:** in that case the library registers a later exit handler, which therefore runs earlier, and stops the loops and their
  workers. `OPENSSL_atexit` is too late, because OpenSSL marks itself as stopped first. Not covered: `exit()` within a callback
  while a worker is in a handshake.
- **Test:** `test_process_that_used_openssl_first_exits_during_handshakes` fails on 0.2.0. The script has 500 clean exits of 500.
- **Cost:** in such a process with TLS, exit handlers that were registered before the library was loaded cannot run transactions.
