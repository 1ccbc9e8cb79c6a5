# A resumed client's blind write failed with 1022

- **Found by:** a model that tested leads on the clients (`resumed_client_gets_unknown_outcome`).
- **Symptom:** after its machine was suspended for 730 s, a client's first blind write failed with `commit_unknown_result_fatal`.
- **Cause:** `CLOCK_MONOTONIC` omits a suspension, so the expiry derived from a version beyond the outcome retention. The half-open
  connection then made the outcome unknown.
- **Fix:** a commit fetches a read version if `CLOCK_BOOTTIME` has gained on that clock since the last such fetch.
- **Test:** `SuspendedClient.BlindWriteOnAHalfOpenConnectionCommits`.
- **Cost:** two clock readings for each commit. A hypervisor that stops both clocks can still cause the needless error.
