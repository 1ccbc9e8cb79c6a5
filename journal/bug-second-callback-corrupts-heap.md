# A second callback on a future corrupted the heap

- **Found by:** a model that tested the clients.
- **Symptom:** SIGABRT in `malloc`, when a second callback destroyed its future.
- **Cause:** `set_callback` wrote to the future after it had published the callback, which may run at once.
- **Fix:** all callbacks are in one atomic list, which completion swaps for a sentinel. Publishing is the last access.
- **Test:** `test_c_program_with_sanitizers`, whose program now sets several callbacks. ThreadSanitizer reports an access that is
  added after the publication; a 10 s run under AddressSanitizer did not. The script passes.
- **Cost:** CI builds the library twice more.
