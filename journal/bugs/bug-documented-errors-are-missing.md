# The manual promised two errors that do not occur

**Found by** a model that tested the clients, and by one that tested recorded histories.

**Symptom.** A read succeeded after a failed read, and `clear` accepted a key of 10,001 bytes.

**Cause.** The manual was wrong. In FoundationDB 7.3.79 (`fdbclient/ReadYourWrites.actor.cpp`, read but not run), a failed read
fails only the commit, a read with an illegal key fails only itself, and `clear` ignores an oversized key. The library does the
same.

**Fix.** The manual states that behavior. The code is unchanged, because the errors would break programs that run on FoundationDB.

**Tests.** `test_failed_read_fails_the_commit_but_no_other_read` and
`test_invalid_read_argument_and_oversized_clear_have_no_effect` pin it.

**Cost.** None.
