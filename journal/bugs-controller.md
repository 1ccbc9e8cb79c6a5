# Bugs found in the controller

The regression tests are in `test_controller`.

| Symptom | Root cause | Fix | Regression test |
|---|---|---|---|
| With one dead machine and one hung disk, random seeds exceeded the 5 s limit. | The hung node was recruited twice: its new penalty was no higher than another node's older ones, and a disk counted as slow only after 2.5 s. | A stall of 0.5 s outranks every penalty, and ends the wait for that recruit. | `GrayFailure.RecruitsThatNeverAnswer`, and random seeds |
| All new logs of a group waited 3 s for their tail. | Probably an idle log on a hung disk: it needs no sync to answer the fence, so it can answer first and be the only source. | Its reply is used last. | Random seeds |
| A cut-off commit proxy caused an outage of 5.7 s, and more when its penalty expired. | Accusations blamed the wrong end of the link. | The link check; see `failure-detection.md`. | `GrayFailure.CommitProxyThatOnlyTheControllerCanReach`, `PermanentFaultIsRetriedEverMoreRarely` |
| A seeded bug was not caught by its scenario, which stalls the coordinators' disks. | The controller ended a working generation to move roles off those nodes, and then could not claim the register. | A slow disk makes a node unfit only for logs, and an optional recovery first proves that the register is writable. | `GrayFailure.NoOptionalRecoveryWhileTheRegisterIsUnwritable` |
| A slow log disk was avoided after 6 s on 1 of 24 seeds. | Heartbeats often sampled the start of a slow sync or the gap between two, and those cancelled the stalled samples. | A stall counts for the next heartbeat too. | `GrayFailure.SlowLogDisk` |
| Read versions hung for ever behind a one-way partition, on 8 of 24 seeds. | The proxy relied on the connection's silence timeout, but the log kept streaming metadata over the same connection. | The proxy times out its own requests. | `GrayFailure.ReadVersionProxyThatCannotReachALog` |
| After a power loss, a long-running status client reported no controller. | Its first request to each peer used a connection from before the restart. | One retry. | `RecoveryScenario.StopsIfTheRegisterHasLostAGeneration` |
| A storage node cut off from the logs would hold the trim version for ever (found by reading the code). | It sent heartbeats, so it counted as healthy. | No progress for 10 s of commits makes it suspect. | `GrayFailure.StorageNodeThatOnlyTheControllerCanReach` |
| A random seed lost the register's majority for good, with two failed machines. | Just before, the controller had shrunk five coordinators to four, for a disk whose hang had already ended. | Without a replacement, a member is removed only if it still fails after 30 s. | `CoordinatorPlanTest.WithoutAReplacementRemovesOnlyAMemberThatStillFails` |
| **Seed 4195914 at bf5d94e lost acknowledged commits.** | Two logs of a group returned with old disks while the third was partitioned, and the recovery took the two as a majority. Its safety check compared only the durable versions of storage nodes, which trail by many seconds. | Storage nodes report the version that they know to be committed, and a recovery never goes below it (4bebc6d). The fault is still not covered if no reachable storage node knows those commits. | `RecoveryScenario.TwoOldLogsDoNotOutvoteWhatStorageKnowsToBeCommitted` |

## Status counted a member that could not catch up

The independent audit found that `fully_replicated` stayed true for a live storage node that had been cut off from the logs for
130 s. The logs had been trimmed past it, so the team had two usable copies, while the docs told operators that two zones could
now be lost. A member now counts only within 4 s of the committed version, below the shortest trim hold of 5 s, and only in a
zone of its own. Test: `Operations.MemberThatCannotFollowTheLogsIsNoReplica`.

## A tenant with a metadata version could not be deleted

Also from the audit. The emptiness check covered the reserved keys, and clients cannot clear `\xff/metadataVersion`. The check now
covers user keys only, and the proxy that writes the removal clears the rest, as an ordinary mutation so that moves replay it.
Test: `Operations.MetadataVersionIsRemovedWithItsTenant`.

## An accepted data loss did not proceed

From the audit. If the only log of a group was older than a storage node, `cirruskv recover --accept-data-loss` still waited
for a better log, so the cluster could never start again.

The first fix ended the generation at that log's last version. With two groups and a restart of every node, nothing
committed: the other group had trimmed past that version, so its metadata snapshot lay outside the generation's range. It
also discarded intact commits. Now the generation ends at the known committed version, and only the short group's readers
skip. Test: `RecoveryScenario.OperatorProceedsWithALogThatIsOlderThanStorage`. Metadata changes within the lost versions
are neither reconciled nor tested.

## A surplus copy was deleted while two members had theirs only in memory

**Symptom.** Seed 60401412 at 2e91f2f **lost a team's data** after one machine was replaced and two others restarted.

**Root cause.** Two members were paused beyond the trim hold. A spare copied from the third, and the logs were trimmed to those two
copies. The paused members then resumed, and their streams continued without a gap, so they reported complete copies. The distributor
deleted the spare's copy as surplus. But the members' disks were still behind the trim. When the third machine was lost and they
restarted, no log could bring them forward.

**Three attempts in the controller.** In 409b6c6 the controller remembered each stream's trim version, and listed a node whose durable
version was below it as having no copy. A new controller did not know the trims of its predecessor, so in 8aecf7c the logs reported theirs,
and in 9abd12f the controller listed no nodes before its first view. A log that did not report still counted as untrimmed. An independent
review also found a race: one completed joiner could allow both a trim past two suspects and the deletion of a drained member, since
two roles decided from the same reports.

**Options.** Writing each such trim to the register would survive a change of controller. It costs a write and a view for all nodes four
times a second while a member is dead, and leaves the race. Treating everything before a new controller's first generation as trimmed
needs no state, and leaves the race too.

**Fix.** The decision moved to the distributor and into the metadata, where a stale delta is refused. A release and a deletion can then
not both rest on the same state. The controller lost its three sources of trim versions, and its plan is a plain minimum again.
The price is that a release needs a commit; trims already needed a working generation.

The review of that change found six more ways to count a copy that the logs cannot complete. All are closed:

| Case | Rule |
|---|---|
| A member restarts on an old disk, behind an ordinary trim, and is cut off from the logs | A new boot id restarts its retention. |
| A damaged member copies a checkpoint that precedes the trim | Its copy is incomplete until it is as durable as the one that it replaced. |
| A member is removed and added again before it learns of either | Reports carry the joined version. |
| A released destination has confirmed a move | The move waits for a recoverable copy, and a long-suspect released member does not count as surviving. |
| The majority for a release had a dead member, or two in one zone | It counts zones of healthy members. |
| A log of a retained generation restarts on an old disk | Status counts no restarted log as a replica. |

It also found that a joiner that could not follow the logs was never suspect, and so held them for ever.

**Tests.** `PlannerTest.KeepsASurplusCopyUntilReturningMembersHavePersisted`, `KeepsADrainedCopyUntilARestartedMemberHasPersisted`, and a
simulator invariant on every committed deletion of a copy. The seeded bug `count_a_copy_behind_the_trim` restores the fault.

## A deposed distributor restored an old quota

**Symptom.** Seed 81060944 at 9049cfb: the final read was throttled for 120 s by a quota that had been removed.

**Root cause.** A distributor received a quota while it was cut off. The client sent the request again to its successor, and then
removed the quota. When the partition ended, the first distributor synchronized and applied its copy of the request.

**Fix.** The client first reads the metadata version, and a distributor refuses the request if a quota may have changed since then. It
knows its own changes, and counts every foreign delta as one. Comparing the version itself would starve the request during shard moves,
and a counter in the metadata would have changed the disk format.

**Test.** `TenantQuota.DelayedDuplicateDoesNotUndoALaterChange`.

## A delayed undrain could undo a later drain

**Symptom.** None in a seed; found by reading the other administrative requests after the quota bug. Data could have returned to a
machine after `cirruskv drain` had declared it ready to be wiped.

**Root cause.** A `ConfigureRequest` was idempotent, but not ordered. A copy that was held in a closed connection, or queued at a
controller that later claimed the register again, applied whenever it arrived.

**Fix.** The configuration in the register has a version, and a request applies only to the version that its sender has read. Every
applied request increments it, so that draining a drained node also invalidates older requests. The reply is decided from the written
value, because a write with an unknown outcome makes the controller apply its queue twice. A command now costs two register writes.

**Test.** `Operations.DelayedUndrainDoesNotUndoALaterDrain`.

## A hung disk was preferred to an unfit node

**Symptom.** Seed 163 at 61964eb: with four machines and one hung disk, every recovery attempt recruited a log on that disk.

**Root cause.** The only other candidate had had a slow link 12 s earlier, which keeps a node unfit for 60 s. Placement compared
unfitness first, and a hung disk was only a penalty. A drained node, or one low on space, had the same effect without a time limit. That the
hung disk was the controller's own, the first guess, did not matter.

**Fix.** A hung disk ranks last for a log. It is still no unfitness, as a stall of 0.5 s would then cause a recovery.

**Test.** `PlacementTest.LogPrefersAnUnfitNodeToAHungDisk`.

## An isolated read version proxy moved to the other end of its broken link

**Symptom.** Seed 310001434 at a5ec025: a partition between two of four machines blocked read versions for over 5 s.

**Root cause.** The proxy could not reach one log. An unrelated recovery after 1.4 s restarted the detection, which takes about 2 s.
The replacement then ran on that log's node, from which it could not reach a log on the first machine.

**Fix.** A replacement avoids the zones at both ends of the link. A recovery still restarts the detection.

**Test.** `PlacementTest.ReplacementOfAnIsolatedProxyAvoidsBothZonesOfTheBrokenLink`.
