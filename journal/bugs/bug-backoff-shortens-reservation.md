# An attempt of over 4.8 s starved on a hot key

- **Found by:** a model that tested the clients, with an attempt of 4.9 s.
- **Cause:** from the ninth conflict the client backs off for up to 200 ms, while its reservation of at most 5 s already runs.
- **Fix:** the time from the attempt's read version to its commit counts towards the backoff, so a slow attempt has none.
- **Test:** `Starvation.AttemptOfAlmostTheReadWindowCommitsAfterManyConflicts`.
- **Cost:** none known.
- **Remaining:** a reservation covers at most 4 s of work before the first read (`StarvationKnownIssue.LongWorkBeforeTheFirstReadStarves`). A longer one would make an attempt that [awaits a write](bug-work-before-first-read-starves.md#a-regression-of-the-fix)
  of its reserved key expire, with clients of 0.4.0 and with `on_error`.
