# The simulator runs `recover` against an oracle

## Problem

The simulator's operator sent the forced recovery's request itself, so 1,031 seeds covered none of the 302 lines that listed the losses. Its check allowed the loss
of any row above a version that the scenario estimated.

## Design

`RecoveryOperator` calls `run_recover_procedure`, and `LossOracle` compares each listing with clones of the disks. An oracle that used the nodes' inventories would have
shared their mistakes, so it opens the engines and scans the log files itself. The scenario `lost-disks` adds lost teams, damaged last copies and a disk lost in a power loss.

## False reports of the first oracle

| Report | Why it was false |
|---|---|
| A lost row was in a present log | Only one of three log groups had its version, so its transaction may have been partial. |
| A lost row's tenant was not listed | Without the tenant map, the listing names "each tenant that no running storage copy knows". |
| A listed tenant was complete on another team | The check passed vacuously for a copy without the range. |
| A lost row was in the stream of a present copy (1 of 550 seeds of `restore`) | Its range had left that team and was returning, so the stream lacked the commits in between. |

## Bugs that more seeds found

Of the first 400 seeds of `lost-disks`, 9 failed. The first version had been run on about 60.

| Symptom | Cause | Fix |
|---|---|---|
| `recover` repeated "This gives up no commit" forever. | A plan omits the loss of a team whose copy has yet to replay the logs. A former member's copy stops after each plan, so it always had yet to. | A copy that has passed its team's suspension defers no loss. |
| A loss listed tenants whose rows were all readable. | A damaged block of a new table spans many tenants, and the scan skipped all of them. The table's range filter makes the others readable. | An unreadable range ends at the first readable tenant boundary. |
| A second `recover` listed all tenants of a new team. | The team's first copy was still being verified, or had failed that, and counted as older than the team. | A pending verification counts as a pending scan. The copy lacks no commit of a team that was never writable. |
| An intact former copy ignored the logs (found by reading). | Its node had joined another team. | The node interrupts that membership. The first attempt looped if the node had rejoined the same team, which 1 of 600 seeds showed. |
| A loss listed intact tenants of another team (1 of 637 later seeds). | An interrupted fetch left a lost range that ended at the first key of tenant id 0. Its last tenant id underflowed. | Such a range lists no tenant. |
| `--without-logs` lost the last commit of the generation before the lost one (1 of 759 seeds of `restore`). | Readers take the tail from the successor's logs, although the earlier logs still held it. | The successor begins after that tail. |

If the first copy of a new team is damaged only outside its rows (1 of 600 seeds), the team still needs the acceptance of a loss, which affects no tenant.

## More teams, instants and former copies

`restore` now draws up to three teams and six instants, and `lost-disks` also loses a team while its last member joins another. Of 2,000 and 500 seeds, 4 failed.

| Symptom | Cause | Change |
|---|---|---|
| A plan called current logs old, and listed a team that the logs held (1 of 500 `lost-disks`). Its acceptance would have failed. | A recovery completed while the planning waited for the fenced logs. The plan took its generation from the new register, so the check for a changed generation passed. | It has the generation whose logs were fenced, and the controller plans again: `ShowsNoPlanOfAGenerationThatARecoveryHasReplacedMeanwhile`. |
| The copies waited until the deadline (3 of 2,000 `restore`). | The register listed a generation whose logs every snapshot had deleted. The listing advised `--without-logs`, but the simulated operator looked for that advice only before its first command. | The operator follows it. The oracle still rejects the loss of a row that a present log holds. |
| The same, after a restart during the command (1 of 300 later `restore` seeds). | A second `recover` said that every team had a replica, because waiting copies are complete. The first had advised ids that accept nothing. | `recover` plans for a team that has not resumed, and advises `--without-logs`. The operator also acts on a suspended team. |

One of 400 later `restore` seeds stayed under-replicated, without a loss: two members waited for deleted logs, and the third had passed them. The distributor releases one stalled member, but not two.
A member now [stops waiting](bugs/bug-lagging-members-wait-for-lost-logs.md) once a teammate confirms a later copy.

A second model reviewed the operator's change by reading, and accepted it: the advice is followed only after the listing has been checked.

## What it does not check

- The operator gives up the logs whenever a copy waits for them. A needless wait therefore fails a seed only if the resulting plan loses a row.
- The listed seconds are checked only against the span of the tenant's missing rows, so an overstatement passes. The 40 s before a crash are left to `Durations/UnpersistedCommits.*`.
- Quarantined copies count as present only with their `former-copy` file, and the rows of dropped ranges only as the base of later commits.
- Logs count for a copy if they continue its own stream, or all streams. The second case covers [moved rows](moved-rows.md).
- A rollback that no present disk reveals needs no `recover`, so its rows are exempt from the listing.

## Seeds of an earlier tree

Two ordinary seeds failed on a branch without 73332502 and 25d38dd0. Their traces were read, but they were not rerun with the fixes, which change the random draws.

| Seed | Trace | Matches |
|---|---|---|
| 5135 | The first copy of a new team fails its verification, and the second `recover` lists its readable tenants. | The listing that 73332502 fixed |
| 5967 | The only lost range left the copy's team at version 29496289, and began to return at 29616995. All four lost rows are later. | The false report that 25d38dd0 removed. The rows are lost, and listed, because logs continue only a copy of their own team. |

Both seeds pass on the tree of d107780d, as do 150 seeds each of `lost-disks` and `disaster`. The draws have changed since, so that is no replay of their runs.

Of 150 seeds of `restore`, two waited until the deadline. In one, the operator missed the advice `--without-logs`, which only the command's error had. It now follows that too.
The other was [a bug](bugs/bug-restore-lacks-metadata-snapshot.md).
