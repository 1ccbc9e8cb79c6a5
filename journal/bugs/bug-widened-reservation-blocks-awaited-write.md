# A widened reservation blocked a write that its holder awaited

- **Found by:** a model that tested the [fix for slow consumers](bug-slow-queue-consumer-starves.md) (`widened_reservation_blocks_own_write`). A regression of 23a7c505.
- **Symptom:** an attempt scanned the prefix `job/` beside a hot key, and then awaited another transaction's write of `job_log`. It made no commit in 29 attempts and 90 s.
- **Cause:** the sequencer widened every range, so `[job/, job0)` became `[job, joc)`. The reservation held the awaited write until it expired, which left the attempt unprotected.
- **Fix:** only a bound that a limit may have set is extended: an end just after a key, or a begin at a key that the transaction writes. A range without a limit can
  have such a bound too, so two widened requests alternate with two exact ones. Two, because the interval after an expired reservation can outlast one request.
- **Tests:** the four `AwaitedWriteStarvation` tests fail without the fix. On real processes the attempt commits on its 13th try, after 17 s, as before the regression.
  The slow consumer still commits in 8 attempts.
- **Cost:** a consumer that misses both widened reservations needs two more attempts before the next one.
- **Remaining:** a reverse read with a limit whose last row the transaction does not write looks like a read without a limit. It starves beside a faster consumer, as it did
  before 23a7c505 until [reads that move](bug-snapshot-consumer-starves.md) were widened.
