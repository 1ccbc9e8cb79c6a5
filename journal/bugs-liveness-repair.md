# Liveness bugs in retirement and repair

Five simulator seeds failed at commit 233d334. They have three root causes.

| Seed | Symptom | Root cause | State |
|---|---|---|---|
| 3169227 | 2 old generations are never retired | Delayed registration | Fixed |
| 3170349 | 1 old generation is never retired | Delayed registration | Fixed |
| 3181474 | 2 old generations are never retired | Delayed registration | Fixed |
| 3082555 | A reachable member never gets a copy; **data is lost** | Trimming to one copy | Fixed |
| 3061042 | A team with a lost member is not repaired in 120 s | A move is slower than the appends to its shard | Fixed later; see the last section |

Both fixes change the order of events. With them all five seeds pass, but seeds 3169227, 3082555 and
3061042 then inject different faults, so their passing proves nothing. Seeds 3170349 and 3181474 keep
their traces up to the bug. The evidence for each fix is a scripted test that fails without it.

## Delayed registration

**Root cause.** A node's registration was delayed on a connection that the node then closed. It
reached the controller after the node's next registration, replaced that session, and ended at once.
The controller then counted the node as disconnected and ignored its heartbeats. The node still
received views on its open stream, so it never registered again. Its last report held the trim version
forever, because its team had no other member.

**Fix.** When a node's current session closes, the controller ends the node's other streams too, and
the node registers again.

**Test.** `Operations.NodeRegistersAgainAfterADelayedRegistrationReplacesItsSession`.

## Trimming to one copy

**Root cause.** A partition cut off two members of team 6 for longer than `trim_hold_timeout`, which
the seed shortens from 60 s. The controller disregarded both, because the third had a complete copy,
and trimmed the logs past their versions. The third member's machine was then replaced. The other two
returned with intact disks but could not catch up, so the loss of one disk lost the team's data.

**Fix.** The controller disregards unhealthy members only while a majority of `replica_count`
members have complete copies without them.

A first version still accepted one copy while log space was low, and with a `replica_count` of 2. That
traded data for availability, so it was removed: the logs now refuse growth instead. No test covers
those two cases by themselves.

**Tests.** `RecoveryScenario.TwoReturningMembersCatchUpAfterTheThirdIsLost` and
`TrimPlanTest.DeadMembersHoldWhileFewerThanMinCopyCountRemain`.

## A move that is slower than the appends (open)

**Root cause.** With no spare, team 4 is evacuated. The seed's small `fetch_page_bytes` gives pages of
a few rows, and a destination fetches one page at a time. The workload appends to the end of the
moving shard. One destination member fetched 18,217 pages in 108 s without reaching the end; the whole
run had 8 failed fetches. `ShardFetcher::choose_range` changes ranges only after failures, so the
later ranges wait too. Two members of the team kept their copies, and no data was lost.

**Possible fix, not tried.** Grow the page while a range takes many pages, and rotate among the
incomplete ranges. The default page of 128 KiB needs a far higher append rate for the same effect; that
rate was not measured.

## The fix for moves that chase appends

Seed 5173232 at 4bebc6d repeated seed 3061042: a destination fetched one or two rows for each round trip, and stayed behind
the tail of a shard with appends for 120 s. Tiny pages only made it likely. In production, appends above the fetch rate of
24 MiB/s would do the same.

The destination already sees every write to its incomplete ranges, so it now adds their bytes to its next page, outside the
rate limit. The fetch then gains on the tail at its configured rate, whatever the write rate. Raising the smallest page size
in the simulator would have hidden the bug instead.

**Test.** `ShardMoves.OvertakesAppendsThatAreFasterThanItsPages`, which fails without the fix.

## An evacuation of 1,300 tiny shards

**Symptom.** Seed 61000778 at 2e91f2f: a team was still being evacuated 120 s after a permanent failure.

**Root cause.** A move took about 1.5 s however small it was, and the seed allowed 17 at a time: 11 shards a second.

**Fix.** While an evacuated team has more shards than `max_moves_per_team`, each move takes up to 32 adjacent shards, within that move's
share of `max_moving_bytes_per_team`. They split again at the destination. A higher limit on moves would have helped less, because a
destination fetches its ranges one after another.

**Test.** `PlannerTest.EvacuatesManySmallShardsInFewMoves`.

## A source that refused the pages it had waited for

**Symptom.** Seed 60803960 at 2e91f2f: a source refused eight pages in a row as too old.

**Root cause.** The source had been cut off from the logs. The requests waited for their versions, and it then caught up by more than
its read window. A page held its version against expiry, so the rows were still there, but the start of the read window passed it
all the same. The same could happen during a page's disk read.

**Fix.** The read window stops at held versions too. A page is no longer refused for its age, so the check stays as it was.

**Test.** `ShardMovesFromALaggingSource.ServesAPageWhoseVersionLeavesTheWindowDuringItsWait`.
