# Moved rows in a recovery plan

## Problem

A range moves from team A to team B, and every copy of B is then lost or predates the move. A has kept the rows of the move's version, and the logs have B's later
commits. `recover` used A's rows as they were, and listed the later commits as lost. The loss oracle reported this in about 1 of 550 `restore` seeds. It was first
taken for a false report, and the oracle was changed to exempt it (25d38dd0). That was wrong: a present disk held those commits.

## Options

Only the last was built, so the others have no numbers.

| Option | Verdict |
|---|---|
| The distributor commits the missing mutations in metadata deltas | Every node would receive them, and atomic operations would need a progress record across deltas. |
| A control in the new team's first entry tells each member to read the other stream | All mutations would share one version in memory, and the old logs could retire first. |
| Nodes continue dropped rows before the plan is accepted | The last versions are not yet known to be committed, so a loss would remain. |
| After the acceptance, the node applies the segments to its closed copy, and raises `dropped_version` in the same batch | Chosen. It adds no stored state, is idempotent, and needs the memory of one batch. |

No log says who owned a range at some version, because the metadata is trimmed to its last snapshot. The controls in the teams' own streams do: a stream whose next
control for a key is a drop or an acquisition has that key. Without any control, the current metadata decides, if the scan reaches its version.

## What failed on the way

| Symptom | Cause | Change |
|---|---|---|
| 6 of 1,000 `restore` seeds: the stricter oracle reported rows that one log group lacked. | It tested the streams 0 to 2, of which two share a group. | It tests team ids. |
| 6 of 1,800 `restore` seeds lost rows. | A first plan had left the range's team blocked, and no chain crossed an earlier forced recovery. | A chain crosses one whose logs were complete. It ends where a salvage has abandoned or reassigned the range. |

Afterwards 1,800 `restore`, 400 `lost-disks` and 300 `disaster` seeds passed. Two tests of `ReplayedDeletion` accepted a loss; they now require none, with appends and range clears on both teams.

## Three further losses

Each has a scripted scenario that failed before its fix. Only the chosen options were built.

### Open copies before a retired generation

Seed 530011307 of 196a4ae4 restored one team from after a move, and its destination from before. The only rows of the range were on a third, older snapshot, and a
retired log continued them by 1.3 s. The first guess, a trimmed stream, was wrong: the generation was never reinstated. Both teams had a copy in the listed generations, and
the rule for moved ranges counted only stranded copies, while every copy was still open and waiting for a view. The oracle was right. With only this fix, the seed has the same trace up to the plan, and passes.

| Option | Verdict |
|---|---|
| Reinstate every retired log that exists | It raises the successor's `begin_version`, so current copies depend on that log. That has [lost commits](bugs/bug-late-team-drops-retired-logs.md). |
| Count the open copies of current teams too | The same, for each returned machine. |
| Ask the nodes for their ranges, and reinstate for a range that no copy holds in the listed generations | Chosen. It replaces two approximations, for stranded copies and for former members. The requests are sent only if a retired generation exists. |

Reading the scanner for that case showed a second loss: it read each stream from the oldest rows up to the first gap, so newer rows behind the gap were not continued.
A stream now has one scan for each readable interval. Tests: `StaggeredRestoreOfMoves.*`.

An interval before a gap may have no control for a key, and the metadata does not describe it. The copy then tells: rows that it has not dropped are in its own stream, and a
continuation stores the stream of its last batch (`last_stream`). Without that, an interrupted continuation would predict less than the accepted plan.

The new requests shifted the random backoff in `UnconfirmedLogOnFullDisk`, and its five cases failed. The fixture waited 10 ms if a first `status` showed a phase before `recruit`, and then
asserted on three further ones, so a new attempt could begin after the first. It now asserts the same on the one that it has checked. The first guess, the bytes of `last_stream`, was wrong.

### Former copies

| Option | Verdict |
|---|---|
| Make the former copy the node's own again, and let it replay | It gives up a replica before the plan is known to be valid, and needs a second path for moved ranges. |
| Continue the seeded copy after the `Salvage` delta | The team would exist before its rows, and the logs could retire first. |
| Apply the segments to the quarantined engine, beside the open replica | Chosen. It is the code for moved rows. The file `former-copy` is rewritten after each batch and at each opening, so it never leads the engine. |

A former copy also lost against any older copy, because it was used only for ranges without a source. It now wins if it is newer than the continued own copies, and blocks the
acceptance of that loss if its node cannot serve it. Tests: `OutdatedLastCopy.*`, `NewestCopyInQuarantine.*`.

| Test | Change |
|---|---|
| Three cases of `QuarantinedLastCopy` required the loss of the copy's age. | They require no loss. |
| `FormerCopyChoice.SuppliesOnlyRangesThatNoOtherCopyHolds` required the older copy. | Its successor requires the newer one, and the own copy at equal versions. |
| `UnreadableLastCopy.KeepsItsSeededTeamSuspended` removed the files before the plan, which the continuation now notices. | It removes them when the team is created. `VoidsThePlanThatWouldContinueIt` has the former order. |

The first version continued the own copies, and then chose former ones. If the same node was picked for moved rows, its former copy counted as unusable although a teammate had those rows too, and the
team stayed blocked (2 of 400 `lost-disks` seeds). The choice now compares two complete predictions.

The copy of an abandoned team went into quarantine without a description, so a second loss emptied its rows (`AbandonedLastCopy.*`). It is now a former copy too. Describing it only while
its ranges lack replicas would cost a round of confirmations, and each new team lacks them at that time.

Seed 770298 of the wider `restore` scenario lost rows through a copy that a checkpoint of its own team replaced. It had the only rows of a moved range, whose team a first plan had left blocked.
That plan replaced another team, so the node quarantined the copy instead of waiting for a confirmation. Every quarantined intact copy now has a description (`TrimmedSourceOfAMove.*`).

One damaged block made a whole former copy unusable. The node now extracts its readable rows into a new former copy (`DamagedLastCopy.SuppliesItsReadableRows`). Scanning before the first plan would
read every quarantined copy in full, so the damage is still found at its use, and needs a second `recover`. `DamagedLastFormerCopy.SeedsNoTeam` required an empty listing, and now one without the damaged row. A second model read each of these test changes, and found them as strict.

### Dropped rows without metadata

A seed drops outdated rows too, so dropped rows ranked last if a salvage may have dropped them. Without the metadata, that held after any recovery from restarted logs, and an older copy won
(`LeavesRowsThatPrecedeAnOlderCopyIfAllLogsAreLost`). A copy now stores `last_stream` with each drop of current rows, and those rank by their version.

### Logs of a team without a complete copy

The same seed showed a continuation that failed on a trimmed log. A destination on old disks follows its stream without the rows that it once fetched, and so released the logs that continue them.
If the operator accepted another loss of that team minutes later, those logs were in quarantine (`BlockedDestination.*`). A team without a complete member now retains its logs, as one that is down does.
The cost is the same too: its log disks fill until a copy returns or the loss is accepted. Continuing the rows in the first plan would not cover the time before that plan.

### Slow disks

A scan that timed out after 2 s ended its chain, and a node that did not list its former copies in 2 s had none. Both gave a listed loss for a present disk (`OfAMovedShardIsNoLossWhileTheLogsAreSlow`).
Each log now reports the versions that it serves. If a running one has the next version, the scan waits 10 s, and then the plan waits and names that node. So it does for a silent node that has reported
quarantined data. Waiting for every silent log or node would let absent disks block the plan.

### Removed teams

The teams to scan came from the metadata, the copies and the `RemoveTeam` deltas. The metadata's log group may have trimmed such a delta while another group retains the team's stream.

| Option | Verdict |
|---|---|
| Name the destination in the `drop_range` control | Existing logs lack it. |
| Try every id below the next one | A lossy recovery skips about 100,000 ids. |
| Ask the logs for their streams | Chosen. The index keeps the set, at one hash insertion for each stream of a frame. It replaces the scan of the deltas. |

Test: `RemovedTeam.ContinuesRowsAlthoughNoLogHasItsRemoval`.

## Left open

- The distributor scans the streams again in each step. That reads all retained logs several times, and was not timed on a large cluster.
