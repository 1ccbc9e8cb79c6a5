# `exit()` during `fdb_create_database` crashed a process that had used OpenSSL first

- **Found by:** a model that tested the fixes of the client library.
- **Symptom:** SIGSEGV or SIGABRT if `main` returned while another thread opened a database with TLS.
- **Cause:** the exit handler in `bug-exit-during-handshake-crashes.md` waited only for the library's threads. The credential is
  loaded on the application's thread, so OpenSSL freed its state during the load.
- **Fix:** the handler waits for a running load, and later opens with a credential fail with 10310. An open that fails for its
  cluster file frees its TLS context under the same mutex.
- **Test:** `test_process_that_used_openssl_first_exits_during_an_open` fails without the fix. That model's program crashed in 200
  of 500 runs before, and in 0 of 500 after.
- **Cost:** the exit waits for the load, at most 10 s. The deadline is on the system clock, because GCC 12's ThreadSanitizer
  otherwise reports the unlock (5 of 5 runs, against 0 of 5).
