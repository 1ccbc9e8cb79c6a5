# Expiry

## Problem

A session cache kept an index by expiry time and ran its own sweeper, so a renewal took a read and four mutations, at 44% of the rate of a plain write. The goals: one blind write at 90%, never early,
gone within 2 s at p99, and a million due keys at most double a neighbor's p99.

## Where the deadline is

| Option | A renewal | Why not |
|---|---|---|
| Rows in a reserved range: key to deadline, and deadline to key | Three mutations, on other shards than the key | Each renewal leaves a stale index row for a whole time to live, and every plain set must clear a deadline row. Not built. |
| A field of the row in both engines | One mutation | It changes two engines, the row table, fetches and the backup format. Not built. |
| **A header in the value** | One mutation, 20 bytes longer | Chosen. Only the proxy, client reads and atomic operations know it. |

The header begins with 12 random bytes, so stored data needs no conversion; new values that begin with them are escaped. The request carries plain mutations and a side list, so feeds, the growth check and
read-your-writes needed no change. A restore decodes the header and sends the deadline in that list, so a value of 100,000 bytes passes the usual checks.

The price is that the index is in memory. A flag in the tenant's metadata limits the scan after a restart to tenants that have used expiry. The same flag is the suspension: the first deadline that
a restore writes into a staging tenant sets it to `suspended`, so the backup format did not change, and a copy without deadlines is not suspended.

## Who clears

A conditional clear as an atomic operation would need no conflicts, but the proxy would not know whether it applies, and a feed would show clears that never happened. So sweeps commit plain clears with read conflicts.
Making every write of such a tenant a write conflict would change what `next_write_no_write_conflict_range` means; conflicts on hashed keys that only sweeps read do not.
All members sweep, 0.5 s apart, which costs two more reads of each due key and needs no election.

## Time

The plan was a timestamp for each batch, chained through the sequencer. Expiry needs no order among timestamps, only bounds, so each proxy and storage node bounds the coordinators' median itself, and only while it needs it.
Because no timestamp is recorded, `restore --time` still uses its samples. The first version extrapolated by the monotonic clock alone; the simulator's clock faults (skew of -50% to +100%, jumps) would have made that
a single clock that advances the time, so the node's two clocks must now agree.

## Measurements

`local start` (18 nodes) and the client on 4 cores of a shared machine with a load near 100, so only ratios of alternating runs mean something. `bench --workload expiry`, 8 s each, commits/s:

| Version | `--ttl-ms 0` | `--ttl-ms 3600000` | Ratio |
|---|---|---|---|
| A tree lookup for each set; times to live uniform from half to all | 83,219, 82,556, 81,983 | 58,435, 10,259, 54,754 | 0.70, 0.12, 0.67 |
| No lookup if the row in memory had an earlier deadline; 5% of the times to live are halved | 82,956, 81,232, 86,001 | 76,325, 75,311, 82,549 | 0.92, 0.93, 0.96 |

The workload changed between the rows, because applications renew with one constant; a set that shortens a deadline, or whose row is not in memory, still pays for the lookup. In the run at 10,259 the cores
were mostly idle and only writes were slow, as under the proxies' limit for a lagging team. That cause was not confirmed, and it did not recur.

| `--ttl-ms 4000` | Commits/s | `expiry_lag` p50 | p99 |
|---|---|---|---|
| Fixed pace of 20,000 keys/s, closed loop | 43,615 | 1,425 ms | 2,916 ms |
| The pace grows with the rate of sets, closed loop | 69,694 | 258 ms | 434 ms |
| The same, `--rate 20000` | 20,027 | 209 ms | 283 ms |

A million keys of 230 bytes, due in the same second on a cluster of two teams, were gone after 41 s. A neighbor ran `tenant-mix` at 3,000/s. The median of its per-second p99 was about 4 ms for reads and 10 ms for
writes in the 40 s before, and about 6 ms and 12 ms during the expiry. Single seconds reached 100 ms in both periods, so this one run shows no more than that the p99 did not double.

## Wrong guesses

- A sweep waited until its node knew the read version to be committed. On an idle cluster that takes until the next empty batch, so it cleared 1,280 keys/s. A read version is known to be committed.
- The test of the pace allowed 25% of 100,000 keys in the first second, and failed once the tenant's shards lay on two teams. The pace is per node, so it now runs on one team, with the same limit.
- A test restarted all nodes but one coordinator, and expected commits. Restarted coordinators wait for the missing disk, by design.
- The seeded bug that ignores a shortened deadline survived: the test renewed its keys before the tenant's first scan, which found the final values.

## Open

- A tenant never returns to `unused`, so each restart of a storage node scans its rows, even if no deadline is left.
- While a salvage restores a tenant from an outdated copy of its metadata, the flag may be missing. Its keys then expire only after its next set with a time to live.
- The tenant's first member in the order may be much slower than the others without failing; they then share its work, and the team can exceed one node's pace.
