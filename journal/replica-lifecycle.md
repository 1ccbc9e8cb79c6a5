# One state for a storage replica

## Problem

`StorageNode` had 932 lines, nine booleans and no assertion. Which combinations were possible followed only from reading all of its coroutines.
A new engine and a format conversion each need another state.

## Options

| Option | Verdict |
|---|---|
| Keep the nested loops, and replace the booleans by an enum | The order of repairs would stay in the coroutines' program counters, where no unit test reaches it. |
| Choose each action by due times alone | A scan that a following teammate interrupts returns at once, and would spin. A slow rebuild attempt would starve the scan. |
| One phase, and the previous action as an input of the choice (chosen) | It keeps the order of a repair round: rebuild, recheck, scan, back off. |

## Where the booleans went

| Boolean | Now |
|---|---|
| `is_copy_damaged_`, `is_copy_trimmed_`, `is_quarantining_copy_`, `has_unconfirmed_damaged_copy_`, `has_left_before_log_gap_`, and the optional `failed_seed_membership_` | Phases |
| `has_unconfirmed_former_copy_` | The result of the replacement gate |
| `should_recheck_copy_` | The count of failed verifications |
| `is_monitoring_space_` | One task for the life of the node |
| `has_reached_read_version_` | A latch in `MetadataGate`; it is no state of the copy |

## What the enumeration found

Both were found by reading, and not seen in a run.

- A trimmed copy that failed to reopen with `data_corrupt` was both stale and damaged, and kept offering its intact description until a scan ended.
- If the end of a membership cancelled a rebuild just after the manifest had switched, the description of the old copy stayed attached to the new engine.
  The lifecycle now knows the engine's id, and forgets the description when that changes.

The 992 tests of storage, the distributor and the controller, and 300 seeds, passed at the first run after the change.
