# A drain that was undone during the upgrade resumed afterwards

- **Found by:** a model that tested the operator's tools (3 of 3).
- **Symptom:** During a rolling upgrade, `drain` ran under a controller of 0.3.0, and `drain --undo` under one of 0.2.0. The next controller of 0.3.0
  drained and retired the node without a command. With four zones, the loss of one other zone then stopped all commits.
- **Cause:** A controller of 0.2.0 removes the node from `drained_nodes`, but writes the unknown field `drain_targets` back unchanged.
  The same stale target drained a replacement node after a drain that 0.2.0 had finished.
- **Fix:** A controller of 0.2.0 increments the configuration's version without an entry in `recent_changes`. A controller that finds no entry for the
  last change discards all targets before it decides any request. The drained nodes stay drained.
- **Rejected:** Discarding only a target with an undrained node misses the replacement. Recording no target beside nodes of 0.2.0 misses such a node that is down.
- **Tests:** `Drain.UndoByAControllerOfAnEarlierVersionLasts`, `Drain.RepetitionByAnEarlierVersionLeavesAReplacementUndrained`.
- **Cost:** After any configuration change under 0.2.0, an unfinished drain no longer covers nodes that appear later. A waiting `drain` fails if it sees one,
  and says to repeat the command.

## The other fields that 0.2.0 does not maintain

These results come from reading, except for the last row.

| Field | After a change by 0.2.0 |
|---|---|
| `recent_changes` | It lacks the change, so a command that needs the outcome reports `commit_unknown_result`. |
| `drained_node_locations` | It may name an undrained node. A drain ignores that entry, and an undo of it changes nothing. |
| `retired_nodes` | **Open.** A node counts as retired again at once if 0.2.0 both undoes its finished drain and repeats it. |

The last case needs a controller of 0.2.0 after a retirement, which waits until no such node is known. `drain` still checks every blocker, but `retired` in
`status --json` is wrong, and the node takes no log. The register cannot distinguish this from two unrelated changes. Clearing `retired_nodes` would then give logs
to nodes that the operator may be wiping, which is worse. `KnownIssueOfDrain.NodeThatAnEarlierVersionDrainsAgainCountsAsRetired` shows it.
