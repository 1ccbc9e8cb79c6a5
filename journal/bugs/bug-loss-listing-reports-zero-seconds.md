# `recover` reported that an old copy lacked 0.000 s

- **Found by:** a model that tested the salvage, and did not write the code.
- **Symptom:** Accepting such a loss dropped 20 s of commits.
- **Cause:** The count excluded the version jump of the forced recovery, which covers all commits beyond the logs.
- **Fix:** Only the jumps of earlier recoveries are excluded.
- **Test:** `SalvageTest.CountsMissingVersionsBeyondTheLogs`.
- **Cost:** The figure includes the jumps of recoveries that an old register does not list.
