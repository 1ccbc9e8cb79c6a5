# The Go binding's `GetClientStatus` always failed

- **Found by:** a model that tested the clients.
- **Symptom:** error 2000.
- **Cause:** Go reads that future with `fdb_future_get_value`, and the others with `fdb_future_get_key`.
- **Fix:** both getters read it.
- **Test:** `TestClientStatusIsAnObject` fails on 0.2.0. The script passes.
- **Cost:** none.
