# Nodes of 0.3.0 dropped a time to live, and its clients read feed rows

**Found by** a model that tested upgrades, and did not write the code.

**Cause.** An old proxy skips the unknown fields of a commit, and acknowledges it. Only the new client ended its ranges before the server keys, and the resolvers
confirmed an old client's first reads of those keys, whose writes they never see.

**Fix.** A commit with a time to live or `first_in_batch` leaves only on a connection whose hello has wire version 3, and otherwise fails with `incompatible_protocol`.
Storage ends the range reads, estimates and split points of wire version 2 before the server keys. Nothing is left there for a first read to miss.

**Tests.** `EarlierNode.GetsNoCommitWithATimeToLive` and `EarlierClient.GetsNoServerKeysFromStorage`, whose peers announce wire version 2.

**Remains.** A read of `ttl_ms/` at a node of 0.3.0 waits until its timeout.
