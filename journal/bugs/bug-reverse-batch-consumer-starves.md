# A reverse consumer that cleared its batch as a range starved

- **Found by** a model that tested the [narrower widening of reservations](bug-widened-reservation-blocks-awaited-write.md).
- **Symptom.** A slow transaction read the last rows of a queue in reverse and removed them with `clear_range`. Beside a faster consumer it never committed (3 of 3).
- **Cause.** The sequencer recognized the begin of a limited reverse read only by a write of that single key.
- **Fix.** The begin of a range clear counts too.
- **Test.** `QueueStarvation.SlowConsumerThatClearsARangeOfLastRowsCommits` fails without it. On real processes, the consumer commits after 8 attempts.
- **Cost.** A transaction that reads and clears a whole range also gets widened reservations, on half of its requests from the seventh conflict.
  If it awaits a write in the widened part, it took about twice as long to commit, and up to four times.
