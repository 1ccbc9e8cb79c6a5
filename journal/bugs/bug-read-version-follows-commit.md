# A read version included its transaction's own commit

**Found by** a model that tested leads on the clients.

**Symptom.** After `get_read_version()` without a wait, a blind write committed at or below that version. The future could also
fail with `transaction_cancelled` after a successful commit.

**Cause.** A blind write needs no read version, so its commit overtook the request. A request after the start of the commit had
the same result.

**Fix.** The commit waits for an earlier request. A later first request waits for the commit, and returns the commit version minus
one.

**Tests.** `CallOrder.BlindWriteWaitsFor*`, `CallOrder.ReadOnlyCommitWaitsForAnEarlierReadVersionRequest`,
`CallOrder.ReadVersionRequestedAfterABlindWriteExcludesIt`.

**Cost.** One more round trip for a blind write that also requests its read version.
