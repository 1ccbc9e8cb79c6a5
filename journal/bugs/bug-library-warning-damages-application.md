# A warning of the client library ended its application, or entered one of its files

- **Found by:** a model that read the client library; the model that fixed it reproduced both cases.
- **Symptom:** after its credential file was damaged, an application whose standard error was a closed pipe ended with SIGPIPE. One
  with a data file at descriptor 2 found a JSON line in that file.
- **Cause:** `RealRuntime::write_log` wrote to descriptor 2 unconditionally.
- **Fix:** it blocks and consumes the signal, and writes only while the descriptor refers to the file that it did when the library was loaded.
- **Tests:** two of `test_library_warnings.py` fail without the fix.
- **Cost:** an application that redirects its standard error after it has loaded the library gets no warnings.
- **Remaining:** a file that took the descriptor before then, without `O_CLOEXEC`, cannot be told from a redirection.
