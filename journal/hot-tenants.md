# Spreading a hot tenant at any size of the shard map

With 65,000 shards, a hot tenant took 78 s to reach a second team. The distributor measured all shards together, every 250 µs × shards = 16 s. A tenant inside a large shard needs
three splits (both of its ends, and its middle), and each split made it wait for the next measurement.

`HotTenant.SpreadsOverTwoTeamsWithinTenSeconds` has four teams, synthetic shards of 480 MB, and a tenant of 8 MB that receives 2,500 reads of 8 KiB each second.

| Simulated seconds until no team serves over 75% of its rows | 64 shards | 65,280 shards |
|---|---|---|
| Before | 12.3 | 49.0 |
| After | 7.8 | 8.1 |

| Option | Verdict |
|---|---|
| Poll each node's traffic twice a second | Rejected: 600 requests a second in an idle fleet. |
| Forget the sampler's history at a surge, so that its estimate jumps | Rejected: when all load starts, the first team to notice would look ten times as busy as the others. |
| Measure all shards of a team that reports a surge | Rejected: the cost still grows with the map. |
| The node sends a sample of its keys; each round measures those shards, the new ones, and a slice of the others | Chosen. The slice is proportional to the pause, so the CPU bound holds, and a small map is still measured as a whole. |

Reading the planner showed two further delays. Their gains were not measured separately.

- A shard with all of the excess traffic moved as a whole whenever noise made that look like a gain, which cost a move of 6 s before its split.
- Moves for size keep up to 2.5 shards in flight, and a move for traffic waited until fewer than 0.5 were. Only busy shards count for that limit now.

The floor is the move: the destination persists the range only when it leaves the 5 s read window. This was not timed on real processes with 65,000 shards.
