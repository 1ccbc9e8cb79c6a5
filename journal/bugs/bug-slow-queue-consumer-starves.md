# A slow consumer of a queue starved

- **Found by:** a model that tested the clients (`slow_consumer_starves`).
- **Symptom:** beside a consumer with attempts of 20 ms, one with attempts of 0.5 s made no commit in 95 attempts and 60 s.
- **Cause:** a range read with a limit conflicts only up to its last row. The reservation thus ended at the old head of the queue, and the other consumer
  cleared the new head outside it.
- **Fix:** from the seventh conflict, the sequencer reserves all keys with the common prefix of a range's bounds. It does not know the requested end of the read.
  Reserving the whole tenant would delay unrelated writers whenever an overloaded key raises the conflict counts.
- **Tests:** both `QueueStarvation` tests fail without the fix. On real processes the slow consumer commits in 8 attempts.
- **Cost:** such a reservation also delays the queue's producers, for at most half of the time. If the bounds have no common prefix, it covers the tenant.
- **Remaining:** a read of a single key that differs in each attempt has no protection.
- **Regression:** the fix also widened reads without a limit, and [has been narrowed](bug-widened-reservation-blocks-awaited-write.md).
