# The audit spool never drained into a nonblocking stderr

- **Found by:** a model that tested an earlier fix.
- **Symptom:** The node repeated the start of the spool five times a second, and withheld later events.
- **Cause:** `EAGAIN` after a partial write counted as a failure of the whole chunk.
- **Fix:** The writer's thread waits until the descriptor is writable.
- **Tests:** `test_events_reach_stderr_when_its_reader_resumes[nonblocking]`.
- **Cost:** None.
