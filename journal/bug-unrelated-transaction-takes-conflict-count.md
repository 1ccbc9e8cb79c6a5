# An unrelated transaction took the conflict count of a retry

- **Found by:** a model that tested the clients (`reader_takes_conflict_count`).
- **Symptom:** a Python loop without `on_error` made no commit in 422 attempts and 45 s, while another thread of its process read another tenant.
- **Cause:** the next transaction of any tenant took the identity of a discarded one at its creation, and removed the conflict's record. Python
  creates the retry before it destroys the predecessor, so the next transaction was the other thread's. The count never reached five.
- **Fix:** a transaction inherits only when it commits writes, and only within its tenant (`RetryIdentities`). Once a retry has repeated its first read,
  no transaction with another first read inherits from it. The first transaction after the conflict has precedence if it repeats that read.
- **Tests:** the four `SharedDatabaseStarvation` tests fail without the fix. On real processes the loop commits in 6 attempts.
- **Cost:** one hash of the tenant's name for each transaction. A retry that repeats its first read and then changes it restarts its count.
  A conflict can be inherited for 4 s instead of 2 s. The effect on throughput is not measured.

The first version accessed the `Database` in every transaction's destructor. AddressSanitizer reported that in a test that destroys the `Database` first.
A conflict now refers to its successor by a weak pointer.

## What remains

The C API does not say which transaction is a retry. If the loop sleeps between attempts, a faster writer of the same process with the same first read
begins earlier and takes the count (`StarvationKnownIssue.DelayedRetryStarvesBesideWritersWithTheSameFirstRead`). Any writer of the tenant can do so if the
retry's first read changes with each attempt. Two remedies were considered, and not built:

- If every candidate copies the count, the faster writer gets it too, and ends the retry's reservation.
- If a candidate must have run about as long as the failed attempt, short attempts lose their counts to scheduling noise.
