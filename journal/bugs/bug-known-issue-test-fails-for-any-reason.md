# A test of a known issue failed as expected without running

- **Found by:** the model that fixed that issue.
- **Symptom:** `evacuation_lowers_copies` ended in an `ImportError`, and counted as an expected failure.
- **Cause:** The runner looked only at the exit code, which is 1 in both cases.
- **Fix:** It requires the script's verdict line. Anything else fails the test.
- **Test:** The ten other scripts gave a verdict.
- **Cost:** None.
