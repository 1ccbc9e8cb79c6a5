# Backpressure misses dead teams, feed rows and members that catch up

**Found by** models that tested 0.4.0 and 0.5.0, with the scripts below.

| Script | Cause | Fix | Test |
|---|---|---|---|
| `dead_team_takes_unlimited_writes`, `silent_team_slows_writes_to_others` | A team without a live member had no lag. Refused calls returned the credit at once, and silent ones held the tenant's only credit. | The rate limiter reports such a team, so its commits get the second queue, and wait the whole timeout. | `RateLimits.DeadTeamSlowsOnlyTheWritesToIt` |
| `proxy_without_storage_throttles_commits` | Each unanswered call counted as a lag of 1 s. | If the rate limiter finds that the team keeps up, the proxy relies on that, and only probes. | The script |
| `feed_bypasses_lagging_team_limit` | A charge waited for the team of the first key. | `list_written_teams` names all teams of a commit's rows and feed changes, for the queue, the charge and the check of growth. | `RateLimits.LaggingTeamSlowsTheCommitsWhoseFeedItStores` |
| `feed_copies_exceed_memory`, `feed_copies_cause_recovery` | Feed rows did not count as mutations, and each took several allocations. | They count towards the 400,000, and share one key buffer. | `FeedRetention.ChangesCountTowardsTheMutationLimit` |
| `feed_rows_of_expiry_overfill_disk` | Clears skipped every check of growth, but added feed rows. | A full team has a budget for them. Beyond it, the feed is trimmed through the change in the same version. | `FullTeam.FeedIsTrimmedThroughTheClearsThatExceedItsBudget` |
| `blind_backlog_starves_readers` | Blind writes held the tenant's one queue above the delay at which commits with reads are shed. | The two kinds wait separately, and share the tenant's turns by bytes. | `QueuePolicyTest.CommitWithReadsPassesItsTenantsBacklogOfBlindWrites` |
| `restarted_member_lags_during_bulk_load` | The load ran at the speed at which the member replayed it. | `CatchUpDetector` finds such a member, and the writers share half of the earlier rate. | `CatchUpDetectorTest.*` |

A model that tested the fix found `catching_up_member_stalls_light_tenant`: all tenants' refunds waited in one line, so a light tenant stalled for 7 s behind commits of 8 MB. Each tenant now has its own.
It also found `dead_team_takes_large_commits`: the wait ended after 1 s whatever the size, so a dead team took 35 MB/s in commits of 9 MB. The wait now grows with the charge.

In a third run of `restarted_member_lags_during_bulk_load`, the lag fell to 5 s and then grew again. The limit had probably ended while the member's memory was still full, so it now lasts 20 s longer.

## Options not taken

- **A duty cycle for the member that catches up.** The healthy members buffer writes in memory, so their disks would stay as busy, and the load as fast.
- **Credit that waits for a shrinking lag.** The member advances one second a second until it reaches the throttled part of its stream, so the load would stop for as long as the lag: an hour for an hour.
- **Pacing the clears on a full team.** 3 GB of feed rows would delay by 25 minutes the expiry that frees the disk.
- **One shedding threshold.** A commit with reads would then succeed only as often as a blind write, and wait as long.
- **The whole timeout for every failed call.** It stalled a heavy writer for 1 s whenever the proxy could not connect, which failed `HotRange.EachRolePollsOnlyUnderContention`. A dead team thus takes
  writes without a limit until the rate limiter reports it, for about a second.

## Sizes and variants

One run each, on a loaded machine. A bulk load wrote 3.1 and 2.6 MB/s to a log before its team died. It wrote 0.1 MB/s during an outage of 12 s, and 0.2 MB/s during one of 120 s.
A quiet tenant resumed 1.0 and 0.7 s after the restart. A member that had missed 10 s of a bulk load was current after 91 s.

With `--memory 256MiB`, the largest admitted commit of tiny rows with two feeds peaked at 169 MiB. With 16 feeds it caused no recovery, and delayed a neighbor by at most 387 ms at a load average of 100.

**Still open:** 10 MB of large values with three feeds [exceed that memory](bug-large-record-is-copied-in-log.md).

## Costs

- A transaction whose mutations and feed changes exceed 400,000 now fails with `transaction_too_large`.
- On a full team, a burst of over 8 MiB of changes by clears ends the subscribers' positions.
- The mock controller of `RateLimits` now also reports the second team, which would otherwise count as dead. `EmptyStorage` answers the new request.
