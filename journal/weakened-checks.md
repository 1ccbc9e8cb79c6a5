# Review of the weakened checks

A model that had written none of these edits reviewed them, and tightened what it could. No further model has reviewed its changes.

| Check | Result |
|---|---|
| The loss oracle ignored the listed seconds. | The missing rows of a tenant may now span no more versions than the losses state. 1,800 seeds of the three disaster scenarios pass, and the seeded bug `loss_understates_its_duration` covers it. |
| `IncompleteTeam*` accepted any loss. | It now asserts the tenants, the best copy and the side of 40 s on which its age lies, for both listings. `ResetMetadata*` no longer exists; `RestartingMembersReplaceTheListedOldCopy` names its source. |
| `StaggeredRestore.*` counted losses. | Each accepted loss of a range must name exactly the one tenant, have a copy of known age, and add or remove no tenant. In a dry run, the loss of later commits must begin at the plan's version. |
| `MtuBlackHole.InTwoOfFiveZones*` moved from seeds 1 to 48 to seeds 201 to 440. | The move (da6e6fec) made an expected failure fail again, and preceded the fix (ae08de32). So it hid no failure, but dropped 48 seeds. Both ranges now run, and pass. |
| `DurableCopies` counted a range that awaits an early clear as complete. | Now only while the clear lies ahead of the copy, so that its replay completes the range. |
| `LogInvariants` scans only the tail while a verification is pending. | Unchanged. The check is that a fence reply is true, and such a reply claims nothing before the tail. The first reply after the verification gets the whole scan. |
| `no_fault` adds only machines with storage. | Its later phases need that. `ImprovementBudget.CoversStatelessAndLogMachinesInAnyOrder` has all eight former sequences. |
| `RecoveryDurationIgnoresATerm*` skipped 500 ms whenever no controller answered. | It now polls throughout, and permits 500 ms in all, for the one intended resignation. |
| No test asserted the memory of the index of deadlines. | `MemoryHoldsOnlyTheEntriesThatNoBatchHasStored` does. |
| No test showed that the exit delivers queued log lines. | `ExitDeliversTheQueuedLinesUnlessTheFlushTimeoutPasses` does, with the seeded bug `exit_drops_queued_log_lines`. |
| Two process tests wait for a stored view, and for a fully replicated status text. | Unchanged. Each waits for a precondition, and keeps its assertions. The brief `NOT fully replicated` behind the second stays a [lead](open-leads.md). |
| Two tests of old logs became expected failures. | Unchanged. They [require the opposite](limits-of-lost-history.md#old-logs-and-absent-members) of a power loss with one dead machine. |

## Tests that were said to fail now and then

All three run on simulated time with fixed seeds, so only a change of the code can alter their result.

| Test | Result |
|---|---|
| `Operations.DelayedUndrainDoesNotUndoALaterDrain` | It passes with each of the seeds 1 to 60, and is unchanged. |
| `JoinerThatFailsEachVerificationIsReplaced` | The cause was [in the product](bugs/bug-failed-replay-resets-the-rebuild-attempts.md), and is fixed. |
| `SpaceFollowsRowsThatShrinkOrDisappear` | It draws nothing from a cluster. Its one failure came from a change of the table format, which was [corrected](native-engine.md). |

## Seeded bugs that survived

All 472 seeded bugs that change a `.cpp` file and name a test ran on 69157a11, and 12 survived. The seeds caught all 13 others in `.cpp` files, within 124 seeds.
Of the 18 in headers, 8 were caught; the other 10 recompile many objects, and there was no time for them.

| Seeded bug | Cause | Repair |
|---|---|---|
| `backup_keeps_both_copies_of_a_moving_shard` | No shard of the test's tenant moved any more. | The tenant is larger, and the test waits for such a move and checks only those. |
| `skipped_member_keeps_its_retention_version` | Probably because the test's drained member is now released before the move ends. | It names another existing test, which fails. |
| `log_read_ignores_version_chain` | A later check of the frame's last version also refused the test's frame. | A new test has a frame with earlier versions. |
| `log_scan_ends_at_damage` | A restart now scans the tail first, and the damage lay before it. | A new test damages the last segment. |
| `listing_precedes_the_view_of_a_proxy` | The planning outlasts the test's delay of the view. | A new test calls the comparison directly. No test shows that the controller awaits it. |
| `expiry_follows_the_fastest_clock` | The boot clocks now bound the time too. | It names the existing test of the median. |
| `expiry_has_a_fixed_pace` | Three members together exceed the test's load at their minimum pace. | The load is 2.5 times as high. |
| `feed_rows_are_writable` | The admission also refuses those keys, except during a restore. | A new test calls the validation directly. |
| `metadata_follower_waits_for_dead_logs` | A new follower now starts at a recent snapshot. | A new test makes it begin with the deltas. |
| `recovering_controller_sends_no_pings` | Probably because padded candidacies now end that term too. | It names the existing test that counts those resignations. |
| `blocked_team_confirms_a_retirement` | The test's old copy had read the log before the first plan was applied. | In a second case, that copy starts after the plan. |
| `queued_deletion_loses_its_locks` | A queued deletion holds a `DeletionGuard`, which also keeps the locks. A queue of 4 s behaved identically with the seeded bug. | **Removed.** Its line matters only while `synchronize()` takes over 2 s, which no test covers. |
