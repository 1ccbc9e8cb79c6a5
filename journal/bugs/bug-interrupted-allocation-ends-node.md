# `EINTR` from `posix_fallocate` ended a log node

- **Found by:** a model that tested logs and disks.
- **Symptom:** the node exited after one injected `EINTR`.
- **Cause:** that function returns its error instead of setting `errno`, and had no retry.
- **Fix:** the call is repeated.
- **Test:** `SystemCalls.InterruptedAllocationIsRepeated` fails without the fix. The script passes.
- **Cost:** none.
