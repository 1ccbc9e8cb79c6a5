# A node registers while its copy opens

## Problem

A node registered only after its storage engine had opened. RocksDB may first remove range tombstones, and any engine may wait for disk space.

| Seed | Effect |
|---|---|
| 530010335 at f7df38b6 | The last member of a team was opening for over 18 s. `recover` took it for absent, and listed all tenants as lost. |
| 880899, 920015695 | The cluster needed the node's log or counted it as a lost coordinator, and transactions waited for over 5 s. |
| 530014456 at f7df38b6 | A joiner opened a received checkpoint of 771 KB for over 95 s, so the repair missed its deadline. |

A breakpoint showed that the first and the last were in `remove_masked_tombstones()`.

## Decision

The node waits `storage_opening_wait` (1 s) for its copy, and then registers without a `StorageProgress`. `is_opening_storage()` recognizes such a report, so no message changed.
Several decisions had relied on a registered node having reported its copy:

| Decision | Now |
|---|---|
| A recovery plan, and its application by the distributor | Both wait for every running node that is opening, and name it. The node does not yet know which ranges it holds, so the wait cannot be limited to one team. |
| A recovery from restarted logs | It waits while all running members of a team are opening, beyond `absent_team_wait`. Only their copies can show that all logs are old. |
| The move to another incarnation | The controller defers the registration, because the copy may be beyond the fork and then fences the node. It remembers the attempt for 2 s, so a plan waits for that node too. |
| Repair | The member counts as down, and is replaced after the failure timeout. Without a change to `NodeCensus`, the node would have superseded itself at its own address. |
| Drains, `/safe-to-stop`, outages of availability zones, restart loops | An opening node clears no record of unused data, and ends no outage. |

## Alternatives

- **No wait before the registration.** Every restart would then pass through the incomplete report, and a recovery on colocated nodes could finish without the copies' committed versions.
  The cost of the wait is that a plan does not know a node in its first second. Half of the seeds with random session options wait at most 5 ms.
- **A `StorageProgress` with an `is_opening` field.** About 40 readers would have had to ignore its zeros. They already treat an absent progress as no copy.

## The simulated opening was too slow

The removal raises RocksDB's rate limit from 48 MiB/s to 1 GiB/s, but the simulated environment charged its bytes at the seed's lowest rate, which may be 4 KiB/s. That alone failed seed 530014456:
the cluster had no other spare. Compactions during an opening are now charged in proportion to the requested rate, as the native engine's are; all later ones are charged as before.
In exchange, slow openings are a fault of their own, for every engine: up to 4 s in a tenth of the restarts, and up to 40 s in 30% of the restarts during a `recover`.
A second model reviewed this by reading. It found the correction justified and the restarts tested more strictly, but no fault left that slows the opening of a received checkpoint.
A tenth of the permanent failures therefore also delay every opening for up to 90 s.
Seed 730033 of the `disaster` scenario then ended while a spare was still opening, and its check took the unreported copy for deleted. That check now waits for the opening, and fails if it never ends.

## Tests

The four seeds take other paths after these changes, so their passing proves nothing. Of `SlowOpening.*` and `LateSnapshot.CopyThatOpensSlowly*`, six tests fail with the previous `node.cpp`.
The other two check that the failure timeout and the fence still apply.
