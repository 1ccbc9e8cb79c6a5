# Bugs in the commit and read version paths

| Symptom | Root cause | Fix | Regression test |
|---|---|---|---|
| Simulator: a new cluster answered the permanent `tenant_not_found` for `default`. | The default tenant is created with the first teams, some time after the first generation opens. | A lookup answers `unavailable` while no team exists. | Every simulator seed. |
| Read versions hung under a one-way partition from the proxy to a log, and nobody was suspected. | The calls relied on the connection's silence timeout, but the log's metadata stream kept that connection busy. | A confirmation times out after 1.5 s. | `GrayFailure.ReadVersionProxyThatCannotReachALog` |
| Found by looking for the same assumption: commits would hang under a one-way partition from a commit proxy to the sequencer. | Empty batches still arrived and committed, so nothing stalled. | A grant request times out after 2.5 s. | `CommitPath.ProxyThatOnlyHearsTheSequencerFails` |
| A tenant limited to 3 commits/s made 69. | A proxy whose only commits were delayed counted no traffic, dropped its limits and let a burst through. The first guess, noise that made the lag look shrinking, changed nothing. | Limits are refreshed for as long as they exist. | `RateLimits.LaggingTeamSlowsOnlyItsHeavyTenantUntilItCatchesUp` |
| A fleet of 300 storage nodes fell from 250,000 to 40,000 transactions/s after a latency spike, and stayed there. | Every commit counted against a fixed tenant window. At 250 ms of latency the busiest tenant exceeded it, its queue grew to 5 s, and each commit then aborted and returned to the queue. The absolute threshold for contention also switched pacing off. | Only bulk commits count, the window grows with latency, an old queue sheds load, and contention needs an abort rate of 20%. | `OpenLoop.RecoversFromALatencySpike` |
| With shedding on arrival only, commits still expired in the queue at three times the capacity. | Whenever the head of the queue was young, the whole backlog of retries entered at once. | Old commits are also shed when they leave the queue. | `SlowOpenLoop.ShedsAtThreeTimesTheCapacityInsteadOfAging` |
| The slowest of 10,000 clients that retry without `on_error` made 1 commit in 10 s. | Each retry was a new transaction, so one that a first attempt overtook went to the end of its key's queue again. | The next transaction inherits the id and conflict count of one discarded after a conflict. | `BlindRetry.NewTransactionInheritsThePriorityOfTheDiscardedOne` |
| Simulator: transactions that span two resolvers aborted each other without end. | Each resolver recorded writes that the other had rejected, and the two released different waiters. | A conflict waits at each of its resolvers in order, for all its writes. | `ScheduledResolvers.TransactionsThatSpanResolversRetryOneAtATime` |
| Found by reading: one outcome lookup could scan ten minutes of records, and neither lookups nor watches had a budget. | Both bypassed the turn scheduler. | The search covers only the versions that the expiry admits, and both are charged. | `StorageReads.OutcomeSearchCoversOnlyTheVersionsThatTheExpiryAdmits` |
| Simulator: 6% of the seeds crashed after that fix. | The bound read the cluster view, which a restarted storage node does not have yet. The crashes were first taken for an unrelated allocator bug. | The lookup fails with `process_behind` until there is a view. | Random seeds. |
| Simulator: during a flood, a tenant with nothing queued could not commit for over 1 s. | One oversized commit that waited for its window filled the queue's reserve. | A tenant can always queue one small commit. | `BulkBurst.OversizedCommitLeavesRoomForSmallOnesOfAnotherTenant` |
| `queue-head` with `--memory 256MiB`: two storage nodes stopped applying their stream for good, while idle. | The resident size lowered the memory budget, and the stream paused. When the budget rose again, nothing woke the stream or persistence. The simulator has no resident size. | A change of the budget wakes both. | `StorageFaults.PausedStreamResumesWhenTheMemoryBudgetReturns` |

## A large commit starved at a saturated proxy

**Symptom.** Seed 40300584 at 0040224: a blind commit of 260 KB failed with `server_overloaded` six times in 20 s.

**Root cause.** The fair queue gives a commit its turn after the other tenants have sent as many bytes. At that seed's saturated
proxy this took 1.6 s. The proxy then shed the commit for having waited over 0.9 s, and each retry waited as long.

**Fix.** For a commit of `min_bulk_bytes` or more, only the wait behind its own tenant's commits counts toward shedding. A first fix
(7d39b37) never shed such commits. An independent review showed that a backlog longer than the expiry would then keep expiring
while it used up the tenant's window.

**Test.** `SaturatedProxy.ShedsALargeCommitOnlyForWaitingBehindItsOwnTenant`.

## A large commit expired in every attempt

**Symptom.** Seeds 60605032, 60800156 and 60807383 at 2e91f2f: a blind commit of 170 KB or 431 KB found no commit within 20 s.

**Root cause.** The fix above stopped the shedding but kept the wait. These seeds have batches of one transaction or of 320 bytes, so
the other tenants took 7.5 to 10.2 s to send as many bytes, and the commit had expired at each of its turns. The queue shared out
bytes, while the scarce resource was batches, of which the large commit needs one.

**Fix.** A commit is charged for its share of a batch: at least `max_batch_bytes / max_batch_transactions`, and at most
`max_batch_bytes`. Its turn then comes after at most one batch of each other tenant. Two other options were not built. Charging after
the turn only moves the wait to the tenant's next commit, and a deadline for each turn favors large commits once all tenants are overdue.

**Test.** `SaturatedProxy.LargeCommitWaitsForAtMostOneBatchOfAnotherTenant`.

## Small commits kept a large one out of the queue

**Symptom.** With the options of the seeds above forced on 240 seeds, one still found no commit for 431 KB within 20 s.

**Root cause.** Its queue held about 2 KB. Small commits within their tenants' allowances kept it above twice that size, where it
refused every large commit.

**Fix.** The queue admits a large commit whenever it holds no other, which raises its memory bound by one transaction.

**Test.** `SaturatedProxyWithAFullQueue.AdmitsOneLargeCommitBesideTheSmallOnes`.

## Expired commits used up the batches

**Symptom.** With extreme options forced, 2 of 2,294 seeds had a saturated proxy at which most commits expired, and a large write or a
workload never finished.

**Root cause.** An expired commit took its slot in a batch, and its tenant's window, before it was refused. Its client sent it again
at once, so the proxy stayed saturated with work that could not commit.

**Fix.** Expired commits count toward neither. **Test.** `SaturatedProxy.ExpiredCommitsUseNoBatchSlots`.

## A quiet tenant's second commit was refused during a flood

Seed 1583 at 409b6c6 kept the victim of `tenant_flood` waiting for 1 s. The flood had filled the queue and its reserve, and the
allowance beyond them was one commit for each tenant. Another client of the victim's tenant held it three times in a row, and each
refusal cost a backoff of 100 ms or more. The allowance is now `min_bulk_bytes` in any number of commits, which has the same memory
bound. Test: `BulkBurst.OversizedCommitLeavesRoomForSmallOnesOfAnotherTenant`.

## A burst of 10 MB commits ended the generation

**Symptom.** Up to four recoveries in 25 s of 10 MB commits. In simulation, a recovery under such load needed five attempts and 12 s.

**Root cause.** The slow-disk rule ignored the load, and new logs read their tail from a saturated disk; see `overloaded-disks.md`.

**Fix.** A log's disk is judged against those of its replicas, and the tail comes from the cache.

**Test.** `DiskOverload.*`.

## A full read version queue starved a client

**Symptom.** With extreme options, a write of `move_without_memory` reached no commit proxy for 11.7 s. With a queue of 2 requests and
four workloads forced, it exceeded the script's 20 s in 3 of 214 seeds. The first guess, the bulk window, was wrong.

**Root cause.** A batch took 200 ms, and a busy client retook its slot one round trip after each reply. The writer, which shares its
credential, backed off between attempts and met a full queue each time.

**Fix.** A connection without a queued request may always add one. The limit on connections bounds that, except that the request of a closed
connection stays until its batch ends. None of the 214 seeds fails.

**Test.** `ReadVersionQueue.FullQueueAdmitsOneRequestOfAnotherConnection`.

## One transaction moved a full list of writes

**Symptom.** Seed 7300058 at 95a081f: one turn of the resolver's node took 2,735,240 steps, against a limit of 2,000,000.

**Root cause.** The many reads of one transaction can move a tenant's whole list of recent writes into trees, at about 42 steps for each
of its 65,536 writes. A profile of the seed also showed long scans and clears on storage nodes, but those run in slices.

**Fix.** The list holds 32,768 writes. The seed's longest turn is then 1,518,545 steps. A batch is still resolved within one turn.
