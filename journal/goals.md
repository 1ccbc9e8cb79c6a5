# Goals

The state of the bug round after the second of its four landings. All testers were models. [The goals of 0.4.0](goals-of-0.4.0.md) have the speed figures, which the third landing addresses.
The README's known issues list every open bug with its test, and [the leads](open-leads.md) what is unconfirmed.

## Open losses and wrong answers

| Bug | State |
|---|---|
| If all log disks return to old snapshots, two members as old as they are end the wait for the third (`OldMajorityKnownIssue.*`). | The case of one member is fixed. This one [looks like a power loss](limits-of-lost-history.md#old-logs-and-absent-members) with one dead machine; closing it would make that need an operator. |
| A truncated backup object stays listed until the audit reads it, which can take days. | A missing one is found by the next listing: an hour at 40 TB, by arithmetic. |
| The fixture `RestoreWithWitness` once lost a commit. | Not reproduced in 40 seeds. |

No fix exists for these, by argument:

- [A power loss that destroys all logs](bugs/bug-without-logs-loses-seconds.md) loses the commits that are on no other disk. The plan states the true bound.
- [Five limits of detecting a lost history](limits-of-lost-history.md), and [two of revocations](revocation-limits.md). The nodes' disks [hold the S3 secret](bugs/bug-backup-secrets-are-readable.md), with mode 0600.
- A wrong wall clock counts as an outage if [every coordinator reboots](cluster-clock.md) during it.
- A marker value of 0.3.0 in an engine that 0.4.0 has opened [looks like a header](bugs/bug-upgrade-alters-deadline-marker-values.md).
- An export of 0.4.0 has no completion marker. An unmarked copy of the disks looks like the original if that is silent. An empty mount point looks like an empty store at the first `backup start`.
- An import from FoundationDB cannot see a write without a conflict range that is undone between its passes: the source keeps no trace of it.
- The shell's `set KEY VALUE TTL_MS` [keeps its syntax](bugs/bug-shell-takes-last-word-as-time-to-live.md), and names the expiry.

## Scripts

All groups but the last ran once on 1ec541d2, on a loaded machine. Two scripts needed longer timeouts, and two others a fix; those ran again on later commits.

| Group | Pass | Remarks |
|---|---|---|
| Losses | 22 of 23 | `without_logs_loses_seconds` is replaced by `Durations/UnpersistedCommits.*`, which compares the loss with the plan. |
| Backups | 25 of 25 | |
| Security | 11 of 11 | |
| Faults | 15 of 16 | `lossy_availability_zone_stops_commits` had a gap of 6.7 s in one of three trials. The project's copy, with a corrected firewall rule, passed later. |
| Limits | 26 of 26 | |
| Repair | 12 of 13 | `dead_drained_member_blocks_repair` failed in 2 of 3 runs, and has [since been fixed](bugs/bug-working-space-refuses-evacuation.md). |
| Quotas and clients | 20 of 21 | `conflict_reply_exceeds_limit` was not tried. |
| Slowdowns | 1 of 3 | `many_queues_rescan_deletions` passed once on a loaded machine; confirm it on an idle one. |

The groups of earlier rounds did not run.

## Goals at the user's size

| Goal | Measured, on a loaded machine |
|---|---|
| A rebuild does not fill the logs. | They peaked at 134 MB for copies of 131 and 1,337 MB. The logs [spill](spilled-streams.md) the stream of a team without a majority of copies. |
| Commits resume within 5 s with 10 GB retained. | 1.4 s with 391 MB and with 3,679 MB. 10 GB was not run. |
| The backup lags under 5 s, and recovers from a stall of 30 s within a minute. | At most 2 s at 8 MB/s and 3 s at 80 MB/s; recovery in 5 and 32 s. 250,000 transactions/s were not run. |
| `backup verify`, retention and planning take under a day at 40 TB. | Extrapolated: 18 to 23 hours for each 40 TB stored, so **not** for seven passes, and 10 hours. Planning is only simulated. |
| Expiry has a p99 of 2 s with 30 million deadlines. | **Missed:** 4 to 27 s after the load, 0.4 to 9.8 s in a rolling restart, and at most 1.3 s in a move. With 3 million, at most 0.8 s. |
| No gap above the promises in 10 minutes for each kind of network fault. | Only shorter runs, with 44 faults, all within them. The witness layout exceeds 5 s in 2 of 100 simulated runs. |
| The checkers `topologies` and `engine` are clean for 10 minutes. | They were, twice, at 045297df. |

## Testers

Three testers took the core and clocks, the operator's tools, and the clients. They found 15 bugs, mostly early expiries and wrong answers after old snapshots, and no lost commit in 1.06 million recorded attempts.
Seven more took the fixes, and found 22; **each found at least one,** and none a lost commit. 33 of the 37 are fixed.
One tester had 18 minutes for the fixes of those finds. It ran three checkers for 5 minutes each, and tried the early clears and the rebuilds after lost logs.

## Costs

- The changelog has the upgrade steps, and each bug's file its costs.
- A commit with a time to live waits for a round trip to the coordinators: 85 to 96% of the plain rate, from 92 to 96%.
- Three limits in the guarantees are wider than in 0.4.0. After a restart of all logs, an absent team is awaited without a timeout. A backward step of the clocks and the upgrade delay expiry.
- An added machine can wait 10 minutes for a transaction role. On nearly full log disks, an absence of 5 s means a rebuild.
- The disk mix at 20,000/s is unchanged. In three alternating runs of 25 s on 32 idle cores, f033f760 made 6,008-6,142 commits for each server core, and c7e10150 5,999-6,232. Their writing p99 was 12.0-16.6 and 11.0-20.5 ms.

## Limits of those results

- Most new unit tests were not run against the unfixed code; the scripts were. The seeded bugs whose text moved were not rerun. Only seeds 1 to 2,000 ran on the final code.
- Reviewers called these edits weaker, and they remain:
  - `DurableCopies` counts a range that awaits an early clear as complete, and `LogInvariants` scans only the tail while a verification is pending.
  - The script `no_fault` adds only machines with storage.
  - `RecoveryDurationIgnoresATermBeforeThePublishedGeneration` tolerates 500 ms without a controller.
  - No test asserts the memory of the index of deadlines.
  - `WitnessLayout.PacketLoss*` has no bound of 5 s, and its known issue searches 600 seeds.
  - Two process tests wait for a state that they used to assume: a stored view, and a fully replicated status text.
- `MtuBlackHole.InTwoOfFiveZones*` runs seeds 201 to 440, and no longer 1 to 48.
- No tester has seen 319801ce and ff928604, which change when a member counts as catching up.
- Unreviewed: `uneven-disks` ignores `--engine model`, which has no tables to size its disks by.
- The spread invariant is [weaker than planned](confined-log-groups.md). Object Lock, `RAW_ACCESS`, the container image and the Kubernetes changes have not run against the real systems.

## Next

1. Speed, with two helpers on the limits that remain: expiry at 30 million, logs that an absent team holds, clears behind a blocked batch, the refused evacuation, and the two scripts on slow neighbors.
2. The open loss and wrong answers above, a split of `team_planner.cpp` and `stream_applier.cpp` (which also deletes dropped rows and installs fetched ones), the weaker checks, the checks that CI skips, the 9 minutes or more of `MtuBlackHole.InTwoOfFiveZones*` under sanitizers, the manual's contradictions, and the final tests.
