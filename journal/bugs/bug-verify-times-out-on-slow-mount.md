# `backup verify` timed out on a slow mount

- **Found by:** a model that tested the operator's tools (4 of 4 runs at 1 to 3 MB/s; 0.4.0 passed).
- **Symptom:** The verification of an intact backup failed with `has not answered within 30 s`.
- **Cause:** It requests 48 objects at once, and a directory has 16 threads. The timeout included the wait for a thread.
- **Fix:** An operation that waits for a thread times out only if no transfer of its store advances. That covers restores and backup workers too.
- **Gap,** which a second model found: below about 560 KB/s, none of the 16 reads finished a part of 1 MiB within 30 s. Parts now have 128 KiB (`verify_times_out_on_slower_mount`), so the limit is about 70 KB/s, by arithmetic.
- **Test:** The script `verify_times_out_on_slow_mount`, which takes minutes because the timeout is real.
- **Cost:** A directory is read in eight times as many calls; that was not timed. A queued operation can wait for longer than 30 s.
