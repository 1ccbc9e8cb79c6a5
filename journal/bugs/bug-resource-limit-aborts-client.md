# The library aborted its application at the descriptor or thread limit

- **Found by:** a model that tested the clients.
- **Symptom:** SIGABRT in `fdb.open()`, or when a host name had to be resolved.
- **Cause:** assertions on `epoll_create1`, `eventfd` and `timerfd_create`, and uncaught exceptions of `std::thread`.
- **Fix:** `fdb_setup_network` returns 1510 and may be repeated. The library starts threads through `start_thread`: without one, a
  name lookup fails and is retried, and a handshake runs on the event loop.
- **Test:** `test_application_is_unharmed[descriptor-limit]` and `[thread-limit]` fail on 0.2.0. The script passes.
- **Cost:** none.
