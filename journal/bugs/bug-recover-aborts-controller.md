# `recover` could abort the controller's node

- **Found by:** a model that followed the advice of `status` in random disasters, and then scripted it (4 of 4).
- **Symptom:** The node exited at an assertion. A storage role on it lost the memory that `--without-logs` needs.
- **Cause:** A forecast fences the logs beside the recovery, and read the register's membership, which is valid only between claims and writes.
- **Fix:** `StateStore` keeps the last membership, as it keeps the last state. The other readers of the value check the claim, or run inside it.
- **Test:** `ForecastDuringClaim.DoesNotEndTheController` aborts without it.
- **Cost:** None.
