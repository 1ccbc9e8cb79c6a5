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
