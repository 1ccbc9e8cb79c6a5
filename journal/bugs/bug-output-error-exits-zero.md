# A failed output exited 0 or aborted

- **Found by:** a model that tested the operator's tools.
- **Symptom:** with a full disk as the output, small results exited 0, and large ones ended with SIGABRT.
- **Cause:** nothing checked the stream, and `fmt::print` throws. The shell also took a failed read for the end of its script.
- **Fix:** `main` checks the stream after every command, and the terminate handler reports the same error for the exception. A
  shell script stops at the statement whose output failed, so an export cannot go on to its `clearrange`.
- **Test:** `test_failed_output_fails_the_command` and `test_failed_input_fails_the_shell` fail on 0.2.0. The script passes.
- **Cost:** none.
