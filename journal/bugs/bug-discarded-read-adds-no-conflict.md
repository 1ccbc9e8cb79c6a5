# A discarded read and a watch added no read conflict

**Found by** a model that tested the clients.

**Symptom.** A transaction called `tr.get(key)` as a statement, or watched the key, and committed although another client had
written the key. FoundationDB 7.3 returns `not_committed`, by its source.

**Cause.** A read adds its conflict range after the reply, and destroying the future destroyed the read. A watch read its key as a
snapshot.

**Fix.** In the C ABI, a cancelled future detaches from its read, which continues and delays the commit. A watch adds its conflict
when it is created. Adding the whole requested range at the cancellation was rejected: the bindings' iterators prefetch a page, so
a queue consumer that stops early would conflict with every producer. In the native API, destroying a `Task` still cancels the
read.

**Tests.** `test_discarded_read_adds_its_conflict_range`, `CallOrder.WatchConflictsUnlessTheTransactionHasSetItsKey`.

**Cost.** A commit waits for discarded reads, and fails if one does. Transactions that write and watch can conflict more often.
