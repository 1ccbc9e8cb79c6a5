# Bugs in the client

| Symptom | Root cause | Fix | Regression test |
|---|---|---|---|
| Python's range iterator ended after 1,697 of 3,000 rows. | The result moved its rows out before it computed `has_more` from their byte size. Row limits worked, because the moved-from list kept its count. | Compute it first. | `test_long_range_read_is_complete_in_each_streaming_mode`, `ReadYourWrites` |
| Simulator: one read blocked for over 5 s while a storage disk hung. | The healthy replicas had answered `future_version`, and the client waited out the silent one. | After such an answer, wait one more hedge delay and report it. Relocate after 1.5 s of silence. | Random seeds only |
| Simulator: an idle client never found the cluster after a machine replacement. | Its controller lost power, which closes no connection. It looked for another only when a request failed, and by then every coordinator that it knew was gone. | Check the controller every 4 to 8 s. | `IdleClientFollowsTheReplacementOfAllMachines`. Its first version passed without the fix, because the controller lived long enough to announce the changes. |
| Simulator: a watch never fired. | A renewal timeout rotated among the cached replicas, all silently dead. | Locate the shard at each renewal. | `WatchFollowsTheReplacementOfAllMachines` |
| With 2,000 client processes and slow commits, coordinators and the controller each used a core. | Every slow request started a search of all coordinators, five times a second. | Ask the known controller, once a second; search only if it is silent. | None; the fleet run was not repeated for this entry |
| Against FoundationDB, 28 of 300 seeds had a conflict that it did not have, and 39 an extra `accessed_unreadable`. | Each selector was resolved to the end of the key space, even after the bounds had crossed. | Stop at the other bound. 7 and 21 of 300 remain, in a run without `compare_and_clear` or disabled read-your-writes. | `KeySelectors` checks that no conflict is missed |
| FoundationDB's binding tester saw a commit fail with `tenant_not_found`. | A failed size estimate failed the commit, as a failed read does. | Estimates no longer count as reads. | The binding tester, outside the repository |
| Two transactions read a tenant's key as absent, created it, and both committed. Deletions did the same. | Tenant changes bypass the resolvers, and nothing recorded the reads. | Compare the ids read with a listing at the commit; the distributor refuses existing names and absent ids. Python's `create_tenant(database, name)` still returns twice, by its design: it skips the read on a retry. | `test_one_of_several_changes_of_a_tenant_commits` and the two tests after it. Their first version failed with the fix, because the binding does not read when it is given a transaction. |
| A credential that ended during a commit gave `commit_unknown_result`, which `on_error` retries, while the commit could still apply. | A denied outcome lookup shared the code of an outcome past its retention. | The permanent error `commit_outcome_denied`. | `RevokedCommit.DeniedOutcomeLookupIsNotRetried` |
| Simulator, 5 of about 30,000 seeds: a commit took over 5 s after a failure that the cluster had survived within 2 s. | The resend went out on a connection whose peer had rebooted, so it was lost too, and the client waited for its expiry. That margin had doubled, because a lost request counted as an expired one, and a resend could use the whole `max_commit_expiry`. | Only a commit that the proxy refuses as expired gets a larger margin; others use at most half the limit. | `LostRequestDoesNotLengthenTheNextExpiry` (6.2 s without the fix) |
| Simulator: a commit took just over 5 s with one storage node paused and the disk of another hung. | The cached location also listed a former member, whose failure did not shorten the wait for the silent two. That wait of 1.5 s began again when the paused node's connection timed out. | After a replica turns out to be gone, relocate after 375 ms of silence. | `ReadRelocatesSoonAfterAReplicaRefusesItsConnection` |
| A binding's retry loop could apply a transaction twice after its client was cut off for longer than the outcome retention. | An expired outcome gave `commit_unknown_result`, which `on_error` must retry. FoundationDB 7.3 has a second code for exactly this case of its automatic idempotency, which no loop retries. | The permanent `commit_unknown_result_fatal` (1022). A power loss or pause of the whole cluster for 12 times the retention was found not to consume it. | `ShortRetention.OnErrorDoesNotRetryAForgottenCommit` |

## A livelock across two resolvers

**Symptom.** Seeds 5174208 and 5194343 at 4bebc6d: about 30 queue clients each conflicted thousands of times in a row, and none
committed.

**Root cause.** A resolver boundary divided the queue. Each resolver records the writes of a transaction that it accepts, even
if the other rejects it. Every attempt therefore left a write on one side that aborted the next attempts there. The retry
schedulers work per resolver and released different waiters, and the client retried conflicts with no backoff at all.

**Fix.** From its eighth conflict, a transaction backs off exponentially, with jitter. Hot keys on one resolver need about two
attempts, so they are not affected. Retracting the writes of aborted transactions was rejected: later batches are checked
before the retraction arrives, so it would not guarantee progress.

**Test.** `ResolverLivelock.TransactionsThatSpanResolversKeepCommitting`. Without the fix it commits nothing after its first second.

**A second case.** In seed 90003521 at 8874421 the queue clients retried without `on_error`, and committed nothing for 120 s. The backoff
was part of `on_error`, and the resolvers' scheduling is only advisory. `commit` now waits before it reports the conflict. The test is
`ResolverLivelock.ClientsThatNeverCallOnErrorKeepCommitting`. The count of conflicts passes to a new transaction only when the old one is
destroyed or reset, so a binding that leaves that to its garbage collector still needs `on_error`. In alternating 3 s runs on a congested host,
`hot-range --clients 2000 --retry-immediately` made 8,917, 12,544 and 8,963 commits/s at 8874421, and 8,158, 12,939 and 9,661 at 2ff875f.

## A short commit expiry collapsed the commit path

**Symptom.** With extreme options forced, 19 of 1,394 seeds committed almost nothing after their faults. The 11 that were analyzed
all had a `commit_expiry` of 2 ms, and a slow commit proxy.

**Root cause.** Every commit began with that margin and doubled it at each expiry, so it passed the proxy's queue six or more times.
Those transmissions lengthened the queue, until the read version was too old by the time the margin sufficed.

**Fix.** The client remembers the doubled margin for later commits, up to the default of 1 s, and lowers it by 1/64 at each success.
A client with the default margin behaves as before.

**Test.** `ShortCommitExpiry.LaterCommitsBeginWithTheMarginThatSucceeded`.

## A transaction that filled the read queue by itself

**Symptom.** In seed 91020841 at 3d855b9, a transaction with 22 concurrent reads failed with `server_overloaded` 160 times on an idle cluster.

**Root cause.** A tenant could have 16 reads waiting at the only replica. One refused read fails the attempt, and each retry sent all reads
again. With the default options, 25,000 concurrent reads for each replica would do the same.

**Fix.** A refused read waits for the other requests of its attempt, and is sent again if one of them was served. Each round thus makes
progress, and a transaction with a single read still backs off.

**Test.** `SmallReadQueue.TransactionWithMoreConcurrentReadsCompletes`.

## One unexplained SIGSEGV

Its probable cause was [found later](bugs/bug-detach-of-a-lookup-thread-crashes.md).

**Symptom.** One of 200 `libfdb_c.so` processes of `cirruskv bench` crashed on the slice at 7c49de3, with TLS, while shards moved and proxies
changed. There was no core file.

**Search.** An AddressSanitizer build of the client and the benchmark at 67671d2 ran six times for 40 s: 6 processes of 3 threads, TLS,
3,000 transactions/s, and every few seconds a kill, a pause, or a change of the proxy or spare counts. It reported nothing. The run did not
record whether shards moved, and ThreadSanitizer was not tried.

**Finding.** A model's review of the lifetimes found one read past the end of a vector. `Committer::await_commit` checked a proxy index, and
the task that used it began one scheduling step later. A view with fewer commit proxies could arrive in between. `call_instance` now makes
the check itself. The proxy count probably rose in the crashed run, so **this is not shown to be the cause**, and it has no regression test.
