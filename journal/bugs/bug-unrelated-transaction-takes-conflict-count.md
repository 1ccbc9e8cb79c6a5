# An unrelated transaction takes the conflict count of a retry (open)

- **Found by:** a model that tested the clients (`reader_takes_conflict_count`).
- **Symptom:** a Python loop without `on_error` made no commit in 422 attempts and 45 s, while another thread of its process read another tenant.
- **Cause:** the next transaction of any tenant took the identity of a discarded one at its creation, and removed the conflict's record. Python
  creates the retry before it destroys the predecessor, so the next transaction was the other thread's. The count never reached five.
- **Test:** `StarvationKnownIssue.RetryWithoutOnErrorStarvesBesideOtherTransactions`. A loop that calls `on_error` is not affected.

## A reverted fix

With 79f4969 and 69eed1a, a transaction inherited only at a commit with writes, within its tenant, and preferably by its first read. The loop then committed
in 6 attempts on real processes.

`test_discarded_read_adds_its_conflict_range` then took over 30 s instead of 1.4 s, and once got `transaction_too_old`. Each of its new transactions reads a key, awaits another
write of it, and conflicts. The client cannot tell that from a retry loop. By the code, the awaited write takes the count today; with the fix the count grew, and the transaction's
own reservation held that write for seconds. A further attempt must first keep a reservation from delaying a write that its holder awaits.
