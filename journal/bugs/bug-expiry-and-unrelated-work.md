# Large commits delayed expiry, and first deadlines blocked the metadata

- **Found by:** models that read the commit path and the distributor.

| Script | Cause | Fix | After | Test in `Sweep` |
|---|---|---|---|---|
| `large_commits_delay_expiry` | The reduction of a large commit cleared `do_mutations_conflict`, so the commit looked like one that omits write conflicts, and aborted every sweep | The summary records that the reduction has listed all writes | p99 1.3 s | `ACommitWhoseConflictRangesAreCoarsenedAbortsNoUnrelatedSweep` |
| `first_expiry_of_many_tenants_blocks_metadata` | One delta for each tenant, in one queue with repairs and quota verdicts | One delta serves up to 1,000 tenants. Changes of tenants, quotas and feeds first wait in a queue of their own. | 0.4 s for 4,000 tenants | `TheFirstDeadlinesOfManyTenantsShareDeltas` |

- **Limit:** A commit of over 1,024 mutations whose client omits a write conflict range still aborts the concurrent sweeps of its own tenant, which then retry with reservations.
