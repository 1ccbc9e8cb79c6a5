# An independent test of the fixes for 0.4.0

The tester is a model that wrote none of the tested code, except the fix of the quota below. It read every fault test that was deleted or changed since cebbc8d4, and
operated real processes by the manual. The machine was shared, with a load average of up to 145 on 32 cores.

## Bugs found

| Bug | Found by | State |
|---|---|---|
| Above its storage quota, a tenant grew by 800 kB in 30 rounds: concurrent commits that omit the write conflict of a clear each counted the same row. | 13 write patterns on real processes | Fixed in e3d7cfb8 |
| After an unmarked restore, only the restored history recorded the fork. The later one served on. | `ForkWait.*`, rewritten | Fixed in fd3de139 |
| With TLS, `recover` did not restore service after a power loss that destroyed a coordinator. | A recorded history | Fixed in 2c067838 |
| If the sources lose power just after the new generation, `recover` lists a loss although every disk is back. | The former instant of `SalvageWaitsIfTheNewestCopiesFail*` | Fixed in e1cb9731 |
| A cluster file whose majority was replaced under 0.3.0 no longer connects after the upgrade. 2c067838 introduced that. | An upgrade after a machine replacement | Fixed in 9fe95cbc |
| After an unmarked restore, one returning coordinator of a forced change causes neither a wait nor a fence. | `ForkedHistoryKnownIssue.*` | A known issue, without a loss |

## Replaced tests

| Tests | Verdict |
|---|---|
| `SalvageWaitsIfTheNewestCopiesFail*`, `PowerLossAfterTheLogsAreGivenUp*` | **Weaker**, and they hid the bug above. e1cb9731 restores both. |
| Five `DamagedSeed` tests | **Weaker:** the damage follows the plan. `UndetectedDamage.*` has the former order, and passes. |
| `IncompleteTeam*`, `ResetMetadata*` | **Weaker:** they accept any listed loss. The former ones gave up the logs without a listing, which no command did. `RestartingMembersReplaceTheListedOldCopy` checks the refusals and the source. |
| `StaggeredRestore.*` | **Weaker:** they counted only ranges. They now permit one further loss, without a known commit. `LateStorageCopyKeepsTheLaterCommits` needs an id for it, as the manual says; it needed none before. |
| `ForkWait.*`, `AbandonedReplacement.*`, `AbandonedEpoch.*` | **Weaker:** they remained only with marks. `forked_history_test.cpp` has them without. |
| `ClientOfWaitingHistory.*` of 2c067838, `LaterCoordinatorSnapshot.*`, `PartialRestore.Marks*` | As strict |
| The tests of a sole log, which gained a witness | As strict. `OneLogDoesNotDecideWithoutAProcessOfAnotherZone` covers the former layout. |
| `LogDamage.LogWithoutManifest*`, `LogIsDeletedOnlyOnceALaterGenerationOmitsIt` | As strict: the same deadline and assertions. |
| Exit handlers | Stricter: the commit must succeed. |
| The two tests of a fork during an OpenSSL call | As strict: the host's OpenSSL must get no call at all. |
| `Drain.*EarlierVersion*`, `ReleasedDistributor*`, `RevocationBesideOlderNode.*`, `ReleasedPeers.*`, `ReaderOfThePreviousRelease*` | Each needs a running node of 0.2.0, which is refused. |
| `SecondLossOfTheLogsListsNoCurrentCopy`, `WaitsForARunningNodeThatHasSeenALaterState` | As strict: the first reaches the same asserted state by a partition, and the second still requires the wait. |
| `AdoptionMajority.*`, `UnpublishedValue.*` | Their rules are deleted. |
| The quota tests, `LateVersion.CommitThatNoResolverHasSeen*`, the silent sockets | As strict |

### A second review of the last changes

Another model, which wrote none of these tests, read those of e1cb9731, a03aa88b, 2c067838, 9fe95cbc, b2a698e0 and 2716005e. The last three only add tests, and 63da3169 and ecb0151c change none.

| Tests | Verdict |
|---|---|
| `SecondLossOfTheLogsListsNoCurrentCopy` | Its stall had become wrong: the plan is now applied during it. But the replacement was **weaker**, because it also cut the delay from 3 s to 1 s. `SecondLossOfTheLogs.*` has the former stall with 3 s, the partition, and a pause that keeps the plan unapplied for 3 s. The last two fail if the planner ignores the register's plan. |
| `LogLossAfterSalvage.*`, `StaleFollower.DoesNotOutrankAnUncorrectedSeed` | Unchanged, but **weaker**: they counted every opened copy, and an acceptance reopens old ones. The fault of the latter could thus precede the seeds. They now count from the plan's application, and three fail if an uncorrected seed ranks by its position. |
| `test_zone_is_not_approved_after_a_restore`, the marked restores of `test_late_nodes.py` | **Weaker:** they accepted any plan, where the cluster had started without one. They now require a plan that affects no tenant's ranges. |
| `WaitsForARunningNodeThatHasSeenALaterState` | As strict about the wait. It accepts two messages instead of one, and requires the command in either. |
| `MarkedDisksServeTheSnapshotOnceAPlanIsAccepted`, the other users of `accept_restore_plan` | As strict. A restore now needs a plan by design; they pass no loss id, and check the same rows. |
| `RestoredWorkersDoNotJoinTheLaterMajority` | As strict: the later majority must add no quarantined file to those of the plan. |
| `ReplayedDeletion.*`, `ForcedChangeKeepsTheLaterStateBesideAWipedLog*`, `PowerLossAfterTheLogsAreGivenUp*`, `SalvageWaitsIfTheNewestCopiesFail*`, `ReturningLogsRestoreATeam*` | Stricter: an age, a generation from before the fault, no second acceptance, the earlier instant, and no loss. |
| `StorageOutlastsAllLogsAndAPowerLoss`, `test_forced_recovery_from_an_old_log_*` | Stricter: they require the tenants' names. New cases without the files keep the former result. |
| Four `DamagedSeed` tests of 73332502 | As strict: the same faults, rows and damaged blocks. They now forbid the part that listed the readable rows, which lack no commit. |
| The placement fixtures of 2196f14c | As strict: no assertion changed, and no real generation starts at version 0. |
| The oracle's exemption in 25d38dd0 | Weaker than before, but as strict as the documented check, which requires a replay without a gap. It exempts only a write that follows a drop of its key in the same stream. The other team's stream may fill that gap, which `recover` does not use. |

This model changed one test itself, in 3fe5568c: `AppliesConcurrentAtomicOperationsOnce` waits two read windows for the freed space instead of one, which is the cost of that fix.

## Recorded histories

Twelve runs of 45 to 80 s recorded 380,491 attempts, and a replay checked every read, conflict, outcome and watch. None violated a promise. The checker reported two
aborted blind writes; both had a watch, so the checker was corrected. A thirteenth run ended at the bug of `recover` with TLS. In nine of the twelve, two of three client processes used the
real `libfdb_c.so` of 0.3.0. Two runs and nine of the scripts below ran at d3a4d332, after the last fixes.

| Procedure under load | Count |
|---|---|
| Upgrade from 0.3.0: all nodes together, with and without TLS, and after a forced change | 4 |
| Upgrade of one node at a time, against the manual. The cluster stopped for 15 s. | 1 |
| Power loss that destroys a disk, and one `recover`. Commits stopped for up to 20 s. | 9 |
| Two of three zones lost, `force-coordinators`, and `recover` if needed | 9 |
| Two of five machines lost, unattended | 7 |
| Two of three zones reboot without their logs, and the cluster waits | 3 |
| Current disks marked as restored | 9 |

Further scripts compared each acknowledged commit with the rows afterwards. They found nothing but the bugs above:

- Marked restores: consistent, staggered, from snapshots of 0.3.0, with a missing disk, beside a running later majority, and with five different ids. Running clients of both versions failed with
  `history_diverged`, or with an unknown outcome for a commit in flight.
- An unmarked restore beside one running node waits.
- A plan without logs is refused after the logs return or its sources restart, and completes after a crash of the command and of every stateless node.
- A power loss 50 ms after the acceptance of such a plan voided it at e3d7cfb8: the next plan listed 4 ms of commits and lost the tenant names. At d3a4d332, one after 500 ms lost nothing.
- A revoked administrator's `force-coordinators`, `create` and `recover` fail on two isolated nodes.
- Four consumers drain a queue above its quota through three crashes. Nine endings of a reservation cause no conflict.

No real process can resume from a memory snapshot here, so that ran only in the simulator: 200 fresh seeds of `resumed_log` pass.

## The reproducers of earlier bugs

Of 183 scripts, 167 passed at first: 51 ran at df99d310, before the incarnations, and 132 at e3d7cfb8. A repetition of 46 of them at 0342bf13 gave the same results. None of the other 16 shows a new product bug.

| Scripts | Cause |
|---|---|
| `late_node_after_restore`, `late_node_blocks_recovery` | They rely on an inferred restore. With `mark-restored`, both pass. |
| `emptied_tenant_stays_over_quota` | Its probe overwrites a row, which is permitted now. With inserts, it passes. |
| `old_coordinators`, `documented_errors_are_missing`, `failed_read_does_not_fail_transaction`, `watch_misses_reverted_change` | They fail with 0.3.0 too. In the first, `recover` keeps the commit. |
| `large_commit_burst`, `scan_after_scattered_deletes` | They exceeded their time limits on the overloaded machine. So did 0.3.0. A second run of the first passed, and one of the second failed. Repeat them on an idle machine. |
| `discarded_read_adds_no_conflict` | Twice without a verdict: read reservations delayed its blind write until the transaction was too old. Its first 19 trials take as long with 0.3.0, and all conflict. |
| `wrong_clock_denies_outcome`, `native_timeout_counts_idle_time` | The set-up lacked a file. They then passed. |
| `resolvers_livelock_*` (two), `upgrade_alters_marker_values`, `native_client_needs_unlisted_package` | **Not tested:** they need an idle machine, a build of 690f78b, and the packages. |
