# The message about an unreadable credential ended its application

- **Found by:** a model that tested the clients (`bad_credential_raises_sigpipe`).
- **Symptom:** with a closed pipe as its standard error, an application got SIGPIPE instead of the error of `fdb_create_database`.
- **Cause:** this one message bypassed [the writer of the library's warnings](bug-library-warning-damages-application.md). Apart from a failed assertion, the library has no other such write.
- **Fix:** it uses that writer, and waits up to 1 s for it, so a full pipe does not block the call either.
- **Test:** `test_credential_error_to_an_unusable_pipe_fails_only_the_open`.
- **Cost:** one thread after such an error. An application that redirects its standard error after it has loaded the library does not get the message.
