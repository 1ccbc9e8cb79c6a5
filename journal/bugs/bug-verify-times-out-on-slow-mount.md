# `backup verify` timed out on a slow mount

- **Found by:** a model that tested the operator's tools (4 of 4 runs at 1 to 3 MB/s; 0.4.0 passed).
- **Symptom:** The verification of an intact backup failed with `has not answered within 30 s`.
- **Cause:** It requests 48 objects at once, and a directory has 16 threads. The timeout included the wait for a thread.
- **Fix:** An operation that waits for a thread times out only if no transfer of its store advances. That covers restores and backup workers too.
- **Test:** The script `verify_times_out_on_slow_mount`, which takes minutes because the timeout is real.
