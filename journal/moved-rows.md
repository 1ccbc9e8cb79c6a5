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

## Left open

- The distributor scans the streams again in each step. That reads all retained logs several times, and was not timed on a large cluster.
- A former copy in quarantine reads no logs.
- A team that a range only passed through is found from its `RemoveTeam` delta. If that log group has trimmed the delta, and no copy of the team runs, the chain ends there.
