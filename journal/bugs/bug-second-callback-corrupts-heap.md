# A second callback on a future corrupted the heap

- **Found by:** a model that tested the clients.
- **Symptom:** SIGABRT in `malloc`, when a second callback destroyed its future.
- **Cause:** `set_callback` wrote to the future after it had published the callback, which may run at once.
- **Fix:** all callbacks are in one atomic list, which completion swaps for a sentinel. Publishing is the last access.
- **Test:** `test_second_callback_may_destroy_its_future` completes the future after each instruction of the call in turn, and
  fails on 0.2.0. Random runs of 20 s missed the bug three times of three, and short runs under ThreadSanitizer and
  AddressSanitizer missed an equivalent access. The script passes.
- **Cost:** CI builds the library twice more.
