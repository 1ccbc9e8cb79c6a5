# Metadata that commits do not wait for

## Problem

Four steps on the commit path grew with the metadata: the snapshot in each generation's first batch, the periodic snapshot, each
proxy's copy at its start, and a new team's list of all tenants. Above 128 MiB the snapshot exceeded the frame limit, and the cluster
never committed again.

## Options

| Option | Outcome |
|---|---|
| Refuse tenants above a size | Not built. It leaves the stalls. |
| Read each part from the live metadata, and repair the result by replaying deltas | Not built. Deltas are not idempotent, and the proxy's copy remains. |
| Give the proxy an overlay of uncommitted deltas | Not built. Every reader of the shard map would merge two maps. |
| Copy-on-write pages | Chosen. One mechanism gives the proxy its copy and the snapshot a stable source. |

Only the metadata's shard map is paged. Clients and storage nodes keep a B-tree for their small maps, which has two indirections fewer.
A new team learns of 4,096 tenants with each delta, before its first shard move ends.

## Result

Two clusters of 10 nodes ran side by side, each with 300,000 tenants, at a load average of 85 to 94. Each run had 12 s of
`cirruskv bench --workload blind-write --rate 1000` and one recovery, caused by `cirruskv configure --resolvers`. The builds also differ
in unrelated changes, and the steps were not measured one by one.

| Build | Longest gap between commits, ms | Slowest transaction, ms |
|---|---|---|
| 690f78b | 440, 452, 449 | 598, 483, 455 |
| With parts and pages | 55, 53, 61 | 150, 51, 62 |

With 132,000 tenants of 1,000-byte names, commits now continue after a recovery.

## What still grows

- After a restart of every stateless node, the first commit waits until a proxy's node has loaded a snapshot.
- The distributor's planning and the controller's status scan all shards, which delays a role in the same process.
- A salvage after a forced recovery lists all tenants in one batch.
- The log group of the metadata streams is trimmed only once for each snapshot: every 64 s at 16 MiB.
