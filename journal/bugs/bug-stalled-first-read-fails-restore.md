# One stalled read of the identity failed a restore

- **Found by:** a model that tested the code.
- **Symptom:** The command failed after 10 s, although the server answered every other request.
- **Cause:** The retry timeout of the opening equaled the timeout of one attempt.
- **Fix:** `RetryingStore` always makes a second attempt.
- **Test:** `test_stalled_first_read_is_repeated`.
- **Cost:** An endpoint that never answers is reported after 20 s instead of 10.
