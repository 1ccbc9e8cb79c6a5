# An unrelated transaction took the conflict count of a retry

- **Found by:** a model that tested the clients (`reader_takes_conflict_count`).
- **Symptom:** a Python loop without `on_error` made no commit in 422 attempts and 45 s, while another thread of its process read another tenant.
- **Cause:** the next transaction of any tenant took the identity of a discarded one at its creation, and removed the conflict's record. Python
  creates the retry before it destroys the predecessor, so the next transaction was the other thread's. The count never reached five.
- **Fix:** a transaction inherits only at a commit with writes, within its tenant, and preferably by its first read. This was first tried in 79f4969 and 69eed1a, and reverted because
  a series of provoked conflicts then waited for its own reservations. [That is fixed](bug-inherited-reservation-delays-awaited-write.md).
- **A regression of the fix:** a faster writer of the tenant took the count of a retry whose first read differs in each attempt. A model that tested the fix found that
  (`slow_retry_with_varying_read_starves`). A writer with another first read now leaves a conflict to the transaction that began next after it, while that runs.
- **Tests:** `SharedDatabaseStarvation.*`.
- **Cost:** a retry without `on_error` that ends without a write does not release its reservation. Writers of those keys wait until that expires, as for a dead holder.
  In nine alternating runs of `hot-range` on four cores of a loaded machine, the means were 3,573 commits/s before and 3,480 after, with single runs from 2,448 to 5,024.

## Still open

A retry that sleeps before it begins starves if faster writers of its process have the same first read
(`StarvationKnownIssue.DelayedRetryStarvesBesideWritersWithTheSameFirstRead`). One of those begins first and looks exactly like the retry, so the client has nothing to tell them apart by.
Giving the count to both would let the faster one preempt the reservation. A reservation of the whole tenant would not help, because the retry never has the count that earns one.
