# Tenant prefixes, metadata and trimming

These choices depart from the starting design. They were made by reasoning, before any measurement.

## Spreading new tenants

With sequential prefixes every new tenant lands in the last shard, so each creation needs a shard boundary and a
placement decision, and 100,000 tenants need 100,000 shards or a grouping policy. Random prefixes spread only
statistically, and need a record of used values. A bit-reversed counter spreads any run of consecutive tenants evenly
over any even division of the key space. Teams and resolvers therefore start from an even split, and creating a tenant
changes no shard. Balancing gives each share of the key space a nominal weight, so a team added to an empty cluster
still takes its share of future tenants.

The first 64 counter values are outcome buckets. They spread the commit ids over the teams by the same mechanism, and
move as ordinary shards.

## Who holds the metadata

The starting design kept the map on standby nodes only. Storage nodes also need it, to find their team and the owner of a
range, and asking a proxy would have added three requests with their own staleness rules. Every node now follows the
delta stream. The cost is memory, estimated at 60 bytes for each shard on each node. Snapshots go to a second stream that
is read only to bootstrap; otherwise 1,000 nodes would each receive every snapshot.

Tenant liveness and range ownership still travel in each team's stream. A follower knows only committed versions, which
lag the read version, so it cannot say exactly whether a tenant exists at that version.

Resolver boundaries are not durable. New resolvers refuse older read versions anyway, so nothing is lost when a
generation starts from an even split.

## Trimming

Streams share segment files, so a trim point for each stream frees no more disk than the minimum over the streams. The
controller sends that minimum. The starting design copied each stream's trim point in recovery, because the tail could have
holes. A log now keeps everything above its own durable known committed version, and the tail begins at or above that
version, so it has none.

## Creating a cluster

If empty coordinators created a cluster by themselves, an unmounted volume or a stale cluster file that names wiped
machines would start a second, empty database. Creation is an explicit command.
