# Limits that counted requests or keys let a storage node exceed its memory or a quota

- **Found by:** models that tested the limits. Figures are single runs on a loaded machine, for nodes of 256 MiB.

| Script | Cause | Fix | After | Test |
|---|---|---|---|---|
| `split_points_exceed_memory` | A reply had up to 10,000 keys of any size | The bisection ends at 1 MiB of keys, and waits while earlier replies are unsent | 197 MiB | The script |
| `time_to_live_reads_exceed_memory` | Only the read slots bounded their queue | They have the 200 ms bound of other reads, as claims now do, and hold no value while they wait for the time | 217 MiB | The script |
| `waiting_claims_escape_read_quota` | A claim was admitted once, and scanned after each write and heartbeat | Scans beyond the fifth are reads. A heartbeat scans only if no watch covers the range. | 5% of a core, 200 reads/s | `Claims.TheScansOfWaitingConsumersCountAgainstTheReadQuota` |
| `claim_waits_at_replica_with_backlog` | Only lag that grew during the wait ended it | So does a second of lag behind the logs | No delay | The script |
| `value_cache_lowers_clear_limit` | The value cache shrank only at the next sample, and the stream outran the eviction of cached rows | The cache yields to each slice of changes. Near the limit, the stream waits for eviction. | 243 to 250 MiB | `MemoryManager.*`, `PopularRows.MakeTheStreamWaitOnlyNearTheLimitAndUntilTheyAreEvicted` |
| `many_queues_rescan_deletions` | A node forgot all empty spans at 1,024 | They may take a 128th of the memory | 1.5 times the CPU of a pop with 5 times the queues; no run of the old code under the same load | `EmptySpans.*` |

- **Failed tries:** Shrinking only the value cache left peaks of 258 to 263 MiB, whether it followed the size of the table or the unpersisted bytes.
- **Cost:** Near the memory limit, the stream can pause once for each batch until eviction has ended. Waiting consumers use their tenant's read quota.
