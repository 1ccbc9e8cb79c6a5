# An attempt of over 4 s with work before its first read starved

- **Found by:** a model that tested the clients (`work_before_read_starves`). A regression of d8a847d.
- **Symptom:** with 3.3 s of work before the read of a hot key and 1 s after it, 32 attempts in 170 s gave no commit.
- **Cause:** the [limit of 4 s](bug-work-before-first-read-starves.md#a-regression-of-the-fix) applied to the whole reservation, not to the time before the first read.
- **Fix:** once the margin has stopped doubling, the limit is 4 s plus the rejected attempt, and at most 5 s. Before that, the rejected attempt may have awaited a write for a
  shorter reservation, and adding it would make the next one expire.
- **Test:** `Starvation.AttemptThatWorksBeforeAndAfterItsFirstReadCommits` fails without the fix. On real processes the attempt commits on its 16th try, after 76 s.
- **Cost:** from its 15th conflict, an attempt that works for 1 s and then awaits another write of its reserved key can get `transaction_too_old` instead of `not_committed`.
- **Remaining:** the client's backoff of 100 to 200 ms counts against the 5 s. In simulation, 3.75 s plus 1 s commits, and 3.9 s plus 1 s did not within 120 s.
