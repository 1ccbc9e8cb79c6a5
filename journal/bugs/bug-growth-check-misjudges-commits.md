# The check above a storage quota misjudges commits, and its reads have no bound

**Found by** models that tested 0.4.0, with eight scripts: `quota_check_stops_early`, `versionstamp_offset_counts_as_growth`, `deadlines_escape_storage_quota`, `overwrites_grow_feed_above_quota`,
`overwrites_exhaust_read_quota`, `quota_check_reads_without_limit`, `quota_check_waits_for_idle_batch` and `over_quota_blind_writes_starve`.

**Symptoms.** Commits that shrank the tenant failed with `storage_quota_exceeded`, and others grew it without a limit. 5 s of overwrites blocked the tenant's reads for 8 minutes.

**Cause.** The proxy summed the bytes of the request, not of the resulting rows. It then fetched whole values with ordinary reads, from all replicas, before the commit quota, and gave up after 1,024 reads.

**Fix.** The check is rebuilt.

- `GrowthBound` folds the mutations of each key into the size of its row, with its deadline header and without a versionstamp's offset.
- `storage.measure_rows` returns sizes for 256 ranges at once, and is charged to the tenant's turns but not to its quota. `read_any_replica` asks one replica, and hedges.
- The rate quotas come first, and the measurement uses a fresh read version.
- The client counts its resends, and the proxy adds them to the conflict count of a blind write that it has given read conflicts.
- Feed rows of writes have a tolerance that refills, because trims remove them.

Reading found two more bugs. A commit of only clears never restored the tolerance, so a queue with leases stopped after 64 KiB. And `examples/work_queue.py` could not drain a queue on a full team, because
receiving an item sets a key. Such a move now commits at a bounded rate.

**Options not taken.**

- To exempt moves from the feed tolerance lets a row that moves back and forth grow the feed by 10 s of writes. To refuse them stops the queue. They wait instead.
- To pace overwrites with feed rows, instead of refusing them, hides the quota from the application, whose commits would take seconds.
- Shadow conflict keys would let in-place updates of a hot key run without conflicts. Priority was enough against starvation: 331 commits/s from 100 threads, the slowest in 0.7 s.

**Bugs of the first fix,** found by a model that tested it:

| Script | Cause | Fix |
|---|---|---|
| `conflict_above_quota_is_reported_as_quota_error` | At the fresh version, the loser of a race for an item looked like an insert. | A commit with reads is measured at its read version, and again at a fresh one if it grows. |
| `upgrade_blocks_overwrites_above_quota` | Storage nodes of 0.4.0 lack the new request. | `read_row_sizes` then reads the rows. Delete that once 0.4.0 no longer upgrades one node at a time. |
| `neighbor_takes_budget_of_full_team` | All tenants, moves and feeds shared one bucket. | Moves and feeds have their own, and light tenants a separate share. |

**Tests.** `GrowthBound.*` compares the bound with the real growth of 40,000 random commits. `OverQuota.*` and `FullTeam.TakesAMovedRowButNoOverwrite` cover the rest.
