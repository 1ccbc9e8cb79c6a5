# The manual of 0.5.0 against the product

A model listed where the documents of 0.4.0 contradicted each other. Another compared each case with the code of 0.5.0, and ran it where a row says so.

## Contradictions

| Topic | State |
|---|---|
| Scale | **Not met.** The README gives the measured 522 GB and latencies beside the goals. The backup now keeps its window at that rate. |
| Recovery within 5 s | The one-way blocks and lost large packets are fixed. The README lists what remains, and the guarantees the wait after a restart of all logs. |
| The return of an availability zone | [Fixed](bugs/bug-connections-stay-in-backoff.md). |
| Surviving is not serving | Both the README and the guarantees say so. The stronger statement [cannot hold](promise-corrections.md#limits-that-remain). |
| Atomicity after a forced recovery; an isolated old majority | The promise of atomicity now links that limit. The lost part exists on no disk, and an isolated majority cannot learn of the command. |
| Errors that are not retryable | That promise now names them. A retry could apply a commit twice, or hide a loss. |
| Starvation, memory, full disks, isolation, forks | The promises stand. Each remaining breach is a row of the README's known issues, which the guarantees now link. |
| What the simulator omits | `docs/simulator.md` lists it. It [replaces those parts](promise-corrections.md#limits-that-remain). |
| Wrong clocks | [Fixed](bugs/bug-clock-step-expires-keys.md), unless every coordinator reboots during the step. The first paragraph of the guarantees now refers to that limit. |
| Repair without a command | The guarantees and `docs/machines.md` both name the case of four zones. The case that needed `recover --without-logs` is [fixed](bugs/bug-lagging-members-wait-for-lost-logs.md). |
| Four zones | Both pages were right, for a failure and for a drain. `docs/troubleshooting.md` now has both cases. |
| Revocation after 10 or 12 s | The lease lasts 10 s from the moment at which the node notices its isolation. Both pages now say so. |
| Expiry in copies | It is suspended only if the copy has a deadline. The two other pages are corrected. |
| Import from FoundationDB | The page now names the missed write, of which the source keeps no trace. |
| Exit codes | `revoke` exits 1 for an unknown id, and `recover` waits for its plan. The exception, a plan that awaits new machines, is now in `docs/operations.md` too. |
| `/safe-to-stop` with three zones | It answers 200, because such a cluster could otherwise never be restarted, and says that transactions pause. `docs/monitoring.md` now has that. |
| Lost log disks | The table of commands now mentions the loss id. |

## Bugs without a script

| Report | State |
|---|---|
| A commit waits for a dead outcome team if its bucket has moved. | [Open](bugs/bug-outcome-lookup-waits-after-move.md), and reproduced in simulation |
| A team without a complete copy holds its logs. | [Fixed](bugs/bug-absent-team-holds-logs.md) |
| A joiner under maintenance never times out. | [Fixed](bugs/bug-maintenance-and-drains-block-repair.md) |
| `/safe-to-stop` ignores damaged teammates; "of which 4 may fail". | [Fixed](bugs/bug-approved-stop-ends-service.md) |
| Leftover transfer files delay a rebuild. | [Fixed](bugs/bug-transfer-leftovers.md) |
| An availability zone's loss stopped commits for 3.7 s, and a flapping one for 8.3 s. | Flapping is [fixed](bugs/bug-flapping-availability-zone-takes-all-logs.md). The single gap of 3.7 s has no record, and was not reproduced. |
| Write-only clients waited 3.2 s for two paused proxies. | Within the promised 5 s; not examined |
| `status` omits a failing backup, and a stopped one has no alert. | [Fixed](bugs/bug-status-omits-backup.md) |
| `backup stop` does not end its window. | Not reproduced: on real processes, a start after 3 s and one after 70 s each opened a new window. |
| `backup verify` stops at a damaged newest manifest. | [Fixed](bugs/bug-export-without-last-manifest.md) |
| The package's changelog, `PrefixCopy`, `--log-level` | [Fixed](bugs/bug-small-defects-of-package-and-examples.md) |
| A bad cluster file fails the open, and a conflicted versionstamp gives 1020. | Seen again on real processes, and now in `docs/compatibility.md` |

## Limits that read wider than in 0.4.0

These are all the changes of `docs/guarantees.md` since 7dbde59d that add a condition.

| Limit | Justification |
|---|---|
| After a restart of all logs, most members of each team are awaited without a timeout. | The cost of two fixes for losses: [the timeout](bugs/bug-old-logs-resume-unattended.md) and [one old member](bugs/bug-old-member-ends-team-wait.md) each lost commits. |
| A power loss that destroys two disks of a team needs an operator. | The same cost. [No rule avoids both](limits-of-lost-history.md#old-logs-and-absent-members) that wait and the loss. |
| A backward step of the clocks delays expiry. | The cost of the [fix for keys that a step deleted](bugs/bug-clock-step-expires-keys.md). 0.4.0 promised nothing for a majority of wrong clocks. |
| The upgrade from 0.4.0 delays expiry. | Narrower: 0.4.0 listed every restart of all members of a team, which an upgrade is. It stored no index, so the rows must be read once. |
| Two old members beside old logs lose commits. | Narrower: in 0.4.0 one sufficed, or a wait of 30 s. |
| A released member counts as a lost zone. | **It was weaker, and is [restored](bugs/bug-trailing-copy-is-released.md).** The sentence that remains also held for 0.4.0, whose design page stated it. |
| `backup status` lists a lost object for a while. | Narrower: 0.4.0 listed it for good. |
