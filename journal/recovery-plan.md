# One recovery plan

## The problem

In 0.3.0, two programs listed losses. The controller's forecast ran before logs were given up, and only then. The distributor decided afterwards, and
listed what it found. A request could also skip the forecast, and the simulator's operator always did: 1,031 seeds ran none of its 302 lines. The
differences between the two were the cause of `bugs/bug-forecast-*.md`, `bug-salvage-ends-below-forecast.md` and `bug-acceptance-applies-after-scan.md`.

## The design

| Step | Code | I/O |
|---|---|---|
| Collect the inventories: fence replies, metadata, copies, one probe of each log that a copy would read, tenant names | `roles/controller/disaster_recovery/inventory_collector.cpp` | Reads only |
| Make the plan | `make_recovery_plan` in `cluster/disaster_recovery/recovery_planner.cpp` | None |
| Show it, and accept it by its id | `cluster/disaster_recovery/recover_procedure.cpp`, for the command and the simulator | |
| Plan again under the fence, compare the ids, store the acceptance | `Recovery::write_accepted_plan` | The first write |
| Make the sources durable, check them, write the generation | `Recovery::check_accepted_plan` | Gives up the logs |
| Check the sources after their replay, commit the delta | The distributor | Applies the plan |

There is no request that forces a recovery without a plan, and the distributor lists nothing.

## Options

Only the chosen ones were built, so the others have no numbers.

| Question | Rejected | Chosen |
|---|---|---|
| Who plans? | The distributor, in a provisional generation. It would observe the replay instead of predicting it, but copies that have followed that generation cannot return to logs that come back. | The controller. A wrong prediction voids the plan, and the next plan sees the replayed copies. |
| What does the register store? | All four states: a write before the acceptance gives an old register the newest stamp. The source of each range: thousands of keys in every view. | The acceptance, with a checksum for each loss. The distributor computes the same checksums from its inventory with the same function. |
| What accepts the commits that restarted logs cannot rule out? | Always an id: a power loss that destroys one disk would need two commands, and the manual of 0.3.0 promises one. Never an id: one old log among restarted nodes would pass. | The plan always lists them. They need their id if a node suggests such a commit, or if most logs of a group are gone and no process has kept running. |
| Who replaces a lost coordinator? | `recover` in every case: an absent majority may still run. | `recover`, only while the present disks are a majority. |
| Where is a retired generation described? | In the register: up to 16 generations of 96 logs in every view. Reinstating for absent teams, as 647308ac did: it lost commits without any restore. | In the manifest of each log. The log stays open until every team has a durable copy, so a later plan can reinstate it for a copy that has registered. |
| What about logs that return after the generation is written? | Reading them: that rewrites a published fork version. | They stay unread, in quarantine. The sources are made durable first, so only the loss of their disks can void the plan. |

## What failed on the way

| Symptom | Cause | Change |
|---|---|---|
| An acceptance never completed while copies waited for absent logs. | Its planning took over 3 s, after which a recovering controller resigns. | It does not resign during an acceptance. |
| A hung disk on any node delayed each plan by 2 s. | Every node listed its quarantined copies. | That is asked only if a range lacks a copy. |
| Each listing of an unavailable team began an incarnation. | `--accept-data-loss` accepted a plan that repaired nothing. | `RecoveryPlan::has_only_losses` |
| A commit in every storage node's memory was listed as lost. | A copy kept an unconfirmed batch only up to the recovery version. | It keeps it up to the plan's newest version. |
| Four tests of damage that only a conversion finds no longer reached the conversion. | The flush of the sources starts a compaction, which finds the damage and voids the plan. | They damage the row after the choice. `DamageVoidsThePlanBeforeTheLogsAreGivenUp` has their former order. |
| `SalvageWaitsIfTheNewestCopiesFailAfterTheForecast` no longer resumed by itself. | Its sources lose power 2 ms after the view, before their last batch is durable. The guess that the earlier flush covers every version of the plan was wrong. | The test now waits until they have closed. `PowerLossAfterTheLogsAreGivenUpLosesNoCommitOfThePlan` has the earlier instant, and permits a second acceptance. |

## Losses after the acceptance

The first version left four gaps. Only the chosen options were built.

| Gap | Rejected | Chosen |
|---|---|---|
| A source that crashed after the new generation lacked its last batch. No log had confirmed that batch, so the flush omitted it, and the next plan listed all ranges. | A file for unconfirmed batches: a second replay path. | The request to persist names the plan's newest version, which the copy commits first. The acceptance has already fixed that version. |
| Logs that returned after the generation were not read, even if the sources' disks were lost. | Recovering again from the ended generation: every node that has seen the first recovery would be fenced. Reading the logs as soon as they answer: the copy would change between a plan and its application. | The next plan records how far they reach. Copies read them on the ended timeline, so no fork version changes. An outdated copy stops at the fork. |
| Tenant names were in no storage copy. | Names in the teams' streams and engines: old data would need a backfill, and a damaged engine would lose them. One file: a creation would rewrite all names. | Each storage node writes pages of 4,096 tenant numbers from its metadata. |
| With old logs, a team that had never flushed its first ranges was listed as empty, and the accepted plan was then void. | A flush at the creation of a range: it only shortens the interval. | The collector reads the stream of a copy without ranges up to its first ones. |

With two log groups, the loss of one counts as current logs, because no stream ends below the fork. The first plan is then applied, with the team blocked. That case only
needed the ordinary extension of a gap, which had excluded the generations that a forced recovery ends.

| Test | Change |
|---|---|
| `SalvageWaitsIfTheNewestCopiesFailAfterTheForecast`, `PowerLossAfterTheLogsAreGivenUp*` | They have their original instant again, and permit no second acceptance. |
| `ReturningLogsAreKeptIfATeamLosesItsDisksBeforeTheSalvage` required the loss. | `ReturningLogsRestoreATeam*` requires the commit, and `LogsThatReturnAfterTheAcceptanceOfALossAreKept` the quarantine. |
| `SecondLossOfTheLogsListsNoCurrentCopy` delayed the plan with a stalled flush, which no longer exists. | A partition between that copy and the distributor delays it. The logs are lost after 1 s instead of 3 s, before the distributor moves. It still asserts that the plan is unapplied. `SecondLossOfTheLogs.*` later restored the stall and the 3 s. |
| `StorageOutlastsAllLogsAndAPowerLoss` required `recovered-<id>`. | It requires the names. `TenantsWithoutAnIntactFileReturnWithTheirRows` has the former result. |

The new disk writes changed the simulator's random draws, and `AnAddedMachineCancelsAnEvacuation` failed: the gathering of tiny shards restarted a cancelled move 64 ms later. It now skips
a team that is rebuilding. Two more tests depended on those draws. `ForcedChangeKeepsTheLaterStateBesideAWipedLog*` took its expected generation from a controller that had just
been elected, and now takes it from the running cluster. `WaitsForARunningNodeThatHasSeenALaterState` matched one of two possible waits, and now matches the remedy of both.

A loss in the fixture `RestoreWithWitness`, seen before 1496ccb9, did not recur in 21 orders and intervals of the nodes' starts (`StartOrderWithWitness`). Its cause is unknown. Later, the three tests of that fixture passed with each of the seeds 2 to 41.

The scenario `restore` then lost rows in 5 of 400 seeds. A copy replayed a move away from its team, and the only snapshots of the destination preceded that move. All dropped rows ranked
last, because a seed also drops outdated ones, so the plan chose the older copy. Rows that no salvage can have dropped now rank at the version before their move, and those seeds pass.
Two tests of `ReplayedDeletion` expected such rows to be listed with an unknown age, and now expect an age.

## Deleted rows of a move

Seeds 508, 615 and 790 of `disaster` lost rows before 565dbeb0. In 615, the destination confirmed the move with a copy that was durable only at its fetch, 5 s before the move ended. The source
deleted its rows, and the destination restarted beside an older log. An owner now confirms dropped rows only once it is durable at their `dropped_version`. The source waits for its own flush too,
because its disk shows the rows as a current copy until then. The space of a move is free after two read windows instead of one, so `AppliesConcurrentAtomicOperationsOnce` waits 14 s instead of 7 s.

| Attempt | Result |
|---|---|
| Require the flush only for a deletion that frees space | A range that returns at once still lost its rows: `FormerOwnerKeepsItsRowsIfTheRangeReturns`. |
| Always wait for the source's own flush | A full source never deleted the rows that blocked its batch: `MoveFromAFullDisk`. |
| Require the flush for every deleted copy | It passed seeds 500 to 800, but would delay each member transfer by a read window. The teammates already follow the same stream. |
| Leave `status` unchanged | It advised `recover` for 5 s after the removal of a team. It now omits a former member's outdated copy while the cluster is available, as it does a joiner's. |

## Left open

- The plan predicts the later shard controls of a replay from the metadata, and a trim of returned logs only for a copy that has reached the fork. A wrong prediction voids it.
- From reading: if an old log ends within a copy's unconfirmed batches, committing up to the newest version makes that copy keep all of them. The plan is then void before any log is given up.
- A tenant that was created in the last 250 ms before a power loss may be in no file. A copy persists it only after the read window of 5 s, which the delay of the files exceeds from about 475,000 tenants on.
- Moved rows that 0.3.0 has dropped rank last if the metadata is lost, or they precede its last salvage, and a recovery that may have lost commits precedes their move. That release did not store why it dropped them.
- The files `salvage_*`, the `Salvage` delta and several tests keep their former names.
