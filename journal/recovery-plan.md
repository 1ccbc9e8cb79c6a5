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

## Left open

- A source that crashes between the new generation and its next flush lacks its last batch, which the next plan lists as a loss.
- If the disks of the sources are lost after that generation, logs that return are not read, although they hold the listed commits.
- The plan predicts the shard controls of a replay from the metadata. With old logs, a team that has never flushed its first range is listed as empty (from reading).
- Tenant names are in no storage copy. If all logs are lost and all nodes restart, tenants return as `recovered-<id>`.
- The files `salvage_*`, the `Salvage` delta and several tests keep their former names.
