# `ttl_ms` reported no deadline after `add` and `get`

**Found by** a model that tested the data services, and did not write the code.

**Cause.** A read caches the result of atomic operations as a set in the write index. The read of the deadline took that for a set, which removes the deadline.

**Fix.** It asks the attempt's mutations whether one replaces the key.

**Test.** `Deadline.AReadAfterAnAtomicOperationDoesNotHideIt`.
