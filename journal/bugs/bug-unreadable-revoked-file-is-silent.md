# An unreadable `.revoked` file caused no warning

- **Found by:** a model that tested the code.
- **Symptom:** The process ran as if nothing had been revoked.
- **Cause:** The reader ignored every error.
- **Fix:** Each process warns once, and the commands that must apply the file fail.
- **Tests:** `test_unreadable_revoked_file_is_reported`.
- **Cost:** None.
