# Python crashed at its exit if a global's `__del__` used a database, tenant or future

- **Found by** a model that retested the fixes of the library's exit.
- **Symptom.** A module defines a class and a global instance whose `__del__` uses a database or tenant. The exit ended with SIGSEGV
  (6 of 6, also with 0.2.0).
- **Cause.** Both objects are garbage of one cycle, so the binding's `__del__` can run first. In `fdb/impl.py` of 7.3.79, those of
  `Database` and `Tenant` destroy the handle and keep the pointer. That of `Future` sets it to null, which no method checks.
- **Fix.** A database or tenant that is destroyed after the end of the loops stays allocated, as transactions already did, so its
  operations fail with 10310. A null future is ready with `client_invalid_operation` (2000), which implies no outcome of a commit.
  The binding's `LazyFuture.value` would recurse on `future_released`.
- **Not covered.** A cycle that is collected while the network runs can have the same order. That use after destroy is the binding's,
  and keeping every handle of a running client would take unbounded memory.
- **Test.** `test_finalizer_uses_a_destroyed_handle` fails without the fix, as does `test_use_of_a_destroyed_handle_fails_after_the_stop`
  for all handles but transactions. That model's script has 12 clean exits of 12.
- **Cost.** One small allocation remains for each handle that outlives the network. Tenants that are opened later share one handle.
