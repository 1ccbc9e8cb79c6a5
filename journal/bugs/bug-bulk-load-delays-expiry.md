# A bulk load, or a backlog of entries, delayed expiry

- **Found by:** models that tested the stored index (`many_deadlines_delay_expiry_in_maintenance`, `renewed_entries_delay_expiry`).
- **Symptom:** Keys stayed for 4 to 27 s after a saturating load, and for 7 s behind a million renewed keys.
- **Cause:** A temporary log of each sweep's steps showed that sweeps read enough rows, but that their commits failed. They waited for the credit that the load had used up, and the proxy shed them after 300 ms.
  Each member then read the same rows again, and the members aborted each other's commits. Separately, a tenant's entries were examined strictly in order.
- **Tests:** `ExpiryBesideBulkLoad.*` (15 shed sweeps without the first change, none with it), `QueuePolicyTest.SweepsPassOnly*`, `SweepOfOneTeam.ABacklogDelaysNoLaterKeyOfItsTenant`, `DeadlineIndex.OnlyEntriesThatOutgrow*`.

## Changes

1. A tenant's sweeps have their own flow in the proxy's queue. They use its credit, but do not wait for that while its clients do.
2. Behind a backlog, a sweep also reads the entries that have become due since the previous one. It consumes none, so the index is unaffected.
3. A sweep that filled a commit is followed by another large one. A lagging member does not sweep. Entries that grow with their rows cause no rebuild. These three were not measured alone.

## Measurements

Simulated, with 8 MiB of memory, disks ten times slower and 16 loaders; up to about 4,000 keys are due each second. One run each, of 100 probe keys.

| Variant | p50 | p90 | Maximum |
|---|---|---|---|
| Only the third change | 2.9 s | 9.5 s | Over 10 s |
| With the first | 2.1 s | 3.8 s | 5.4 s |
| With both (times to live of 61 s instead of 60) | 1.0 s | 1.4 s | 2.3 s |

The runs are chaotic: another one with both had 17% of its keys after 4 s.

Real processes on four cores of a machine with a load average of 50 to 120, with 3,000 due keys a second. The runs omit the script's restart and move.

| Keys | Build | Load | Greatest delay in a sweep | p99 in the 20 s after the load |
|---|---|---|---|---|
| 8 million | Before | 115 s; 142 s | 16 s; 19 s | 4.7 s; 4.6 s |
| 8 million | After, with the first failed try below | 44 s, on a less loaded machine | 1.4 s | 0.65 s |
| 30 million | After | 633 s | Not logged | 1.7 s |

`renewed_entries_delay_expiry` now has 0.2 s.

## Failed tries

| Try | Result |
|---|---|
| Members wait for two of their own sweeps beyond 0.5 s, to avoid conflicts | Worse in two of four simulated pairs (p90 3.6 and 4.3 s against 2.4 and 1.4), because a lagging first member is then replaced late |
| The flow of sweeps is the tenant's id with a low bit set | Tenant numbers begin at random, so half of all clusters lost their backpressure, and storage lagged by a minute. The simulator's unit tests passed; a run on processes showed it. |
| Examining entries ahead of their time | Not built. The cursor cannot skip valid entries, so it would read each of them twice. |

## Open

- Keys that are due within about 0.1 s of a backlog's entries still wait for it. `renewed_entries_delay_simultaneous_key`, an expected failure, has 200 due keys among a million renewed ones:
  they were gone after 11.4 s, and after 0.5 s in its control, on a loaded machine. The pace allows 160,000 reads a second, and only a read tells an outdated entry from a due one.
  A faster pace would take the node from its clients, and still grow with the count. Removing the entry at each renewal needs the former deadline, which a blind set does not read.
  A rebuild after many renewals would scan a tenant with steady sessions without end. None of the three was built.
- A sweep waits for its member's lag, and the members still conflict once that exceeds 0.5 s. Dividing the keys among them was not tried.
