# A move trusted a confirmation from before a restart or a rebuild

**Found by** a model that tested leads on storage (the restart), and a model that tested the core (the rebuild).

**Symptom.** A destination member confirmed its copy and then restarted on an old disk. The owner switched while it was still fetching, the sources
deleted their rows, and `drain` exited 0 with two copies. The same happened without a restart, when a member found damage and copied
a teammate's incomplete checkpoint.

**Cause.** `ShardMover` kept each confirmation, by node id, until the end of the move.

**Fix.** Every round asks all members, and the switch needs all confirmations in two consecutive rounds, for unchanged member records. Unlike an
incarnation number, this needs nothing new from the storage nodes, so it holds during an upgrade.

A new distributor does not know which moves began as an evacuation. That costs only the cancellation of obsolete moves, because the required count
comes from the current members (`CopyCount.NewDistributorKeepsTheCopyOfASourceThatHasReturned`, which also passed before).

**Tests.** `CopyCount.MoveWaitsForAMemberThatReturnsOnAnOldDiskAfterItsConfirmation` and `CopyCount.MoveWaitsForAMemberThatIsRebuiltAfterItsConfirmation`.

**Cost.** One more round trip for each move, and repeated requests to members that have confirmed.
