# Journal

Each file records one design decision: the problem, the options with their measurements, and what failed.
[Goals](goals.md) has the state of each goal, [open leads](open-leads.md) the unconfirmed reports, and [`bugs/`](bugs/) one file for each bug.

## Recovery and coordination

- [Availability zones](availability-zones.md)
- [Log groups in one availability zone](confined-log-groups.md)
- [Limits of detecting a lost history](limits-of-lost-history.md)
- [Suspected losses that were examined](leads-of-losses.md)
- [Limits of revocations](revocation-limits.md)
- [Coordinators and the election](coordinators.md)
- [Failure detection](failure-detection.md)
- [Fencing disks, nodes and clients](fencing.md)
- [Identity of nodes and clusters](identity.md)
- [Only an operator begins a history](incarnations.md)
- [Recovering from old disks](lost-history.md)
- [Moved rows in a recovery plan](moved-rows.md)
- [Outcome lookups while the bucket's team is down](outcomes-from-the-logs.md)
- [Placement under bad links and slow machines](placement.md)
- [Recovery](recovery.md)
- [A node registers while its copy opens](slow-openings.md)
- [One recovery plan](recovery-plan.md)
- [A resumed log loses no commit](resumed-logs.md)
- [An isolated node asks for access to its data directory](revocation-lease.md)
- [Logs spill the streams of absent teams](spilled-streams.md)
- [Role counts that follow the load](role-counts.md)
- [All nodes restart together for 0.4.0](upgrade-to-0.4.0.md)
- [Views under partial network faults](view-distribution.md)

## Commit path

- [One credit for each tenant](admission-credits.md)
- [The processes that a commit waits for](commit-fan-out.md)
- [Batches on common ticks](batch-ticks.md)
- [The hops of a commit](commit-hops.md)
- [Routing at the grant, and one stream per proxy](commit-pipeline.md)
- [Commits above a storage quota](commits-above-a-storage-quota.md)
- [The resolver's conflict set](conflict-set.md)
- [Scheduling retries on hot keys](contention.md)
- [Protecting quiet tenants](fair-shares.md)
- [Metadata that commits do not wait for](large-metadata.md)
- [The limits of the message path](limits-of-messages.md)
- [The log's disk format and write path](log-format.md)
- [Outcome records name no tenant](outcome-records-and-tenants.md)
- [Packets: proxy counts and streams](packets.md)
- [Payloads to the logs in parallel with resolution](parallel-payloads.md)
- [Paused streams](paused-streams.md)
- [Prompt quotas, and the tenant that fills a disk](quotas.md)
- [Bounding the work of a request](request-costs.md)
- [Wake-ups of a lightly loaded node](wake-ups.md)
- [The cost of a message, a turn and a wake-up](message-costs.md)
- [The write tail, the idle cost and the highest rate](write-tail.md)

## Storage and distribution

- [Cache misses on the storage event loop](cache-misses.md)
- [Reads of data larger than memory](cold-reads.md)
- [Tenant prefixes, metadata and trimming](data-placement.md)
- [Teams, shards and balancing](distribution.md)
- [Converting RocksDB copies to the native engine](engine-conversion.md)
- [The engine's deletions, verification and background work](engine-last-copy-and-background-work.md)
- [Two storage engines in one cluster](engine-selection.md)
- [Full disks at any write rate](full-disks.md)
- [Spreading a hot tenant at any size of the shard map](hot-tenants.md)
- [Large engines: stalls, repair, full disks and memory](large-engines.md)
- [The native storage engine](native-engine.md)
- [Overloaded disks and defective ones](overloaded-disks.md)
- [Overload of reads](read-overload.md)
- [Repair: spares, reboots and moves](repair.md)
- [One state for a storage replica](replica-lifecycle.md)
- [RocksDB's write path, compaction and reads](rocksdb-write-path.md)
- [The row cache of a node whose data is on disk](row-cache.md)
- [Admission by reuse distance](scan-resistance.md)
- [Pacing background work, and staying within memory](storage-pacing-and-memory.md)
- [One write-back table is the version window and the cache](storage-row-table.md)
- [Shard moves copy pages through the version window](storage-shard-moves.md)
- [Bounding the work of a request on a storage node](storage-work-bounds.md)
- [Leveled or tiered compaction, and separate value files](table-layouts.md)
- [A reader of our own for RocksDB's tables](table-reader.md)
- [A cache of single values, and the limits of caching](value-cache.md)
- [A row table that stayed at its minimum](row-heap.md)
- [Where the time of the disk mix goes](disk-mix-profile.md)
- [The engine's CPU time and device time](engine-cpu-and-device-time.md)

## Clients and network

- [The cost of the C ABI](client-c-abi.md)
- [Limits on the clients of a node](client-limits.md)
- [Options and futures of the C ABI](client-options-and-futures.md)
- [Which replica a read goes to](client-replica-choice.md)
- [Connection storms, large commits and slow name lookups](connections.md)
- [An extensible encoding](extensible-encoding.md)
- [First reads](first-reads.md)
- [Shared packets](shared-packets.md)
- [The disk mix at a p99 of 20 ms](disk-mix-at-20-ms.md)
- [Growth with the size of a transaction](growth-with-size.md)
- [Idle watches](idle-watches.md)
- [Buffers for large frames](large-frames.md)
- [CPU of a light client](light-client.md)
- [A client library for any distribution](portable-client.md)
- [Runtime and RPC](runtime-and-rpc.md)
- [TLS and credentials](tls.md)

## Data services

- [Backup and restore](backup.md)
- [Keeping the listed windows true](backup-store-checks.md)
- [The leases of restores](restore-leases.md)
- [The speed of a restore](restore-speed.md)
- [The cluster clock](cluster-clock.md)
- [Change feeds](change-feeds.md)
- [Expiry](expiry.md)
- [Mapped range reads and `first_in_batch`](mapped-reads.md)
- [Queues](queues.md)
- [Clones, exports and imports](tenant-copies.md)
- [The status of one tenant, and audit events](tenant-status-and-audit.md)

## Measurements

- [The runs of earlier versions, and of single features](measurements/)
- [The baseline, and the comparison with FoundationDB](baseline.md)
- [Calibrating the simulator's cost model](cost-model.md)
- [What the fixes since 0.2.0 cost in throughput and recovery time](cost-of-fixes.md)
- [What the last fixes of 0.5.0 cost, and the hot key](cost-of-the-last-fixes.md)
- [Scaling to a fleet](fleet.md)
- [Where the time goes on the fleet](where-the-time-goes.md)
- [Measuring FoundationDB with the same client code](measuring-foundationdb.md)
- [Measuring on the slice, and a budget for moves](slice.md)

## Tests and tools

- [Build time and the layout of directories](build-time.md)
- [Defaults, typed input and test timing](defaults-and-input.md)
- [Audit against the dependencies](dependency-audit.md)
- [Checking client histories of real processes](independent-histories.md)
- [The independent check of 0.4.0](final-check.md)
- [The manual](manual.md)
- [The simulator runs `recover` against an oracle](loss-oracle.md)
- [The manual of 0.5.0 against the product](manual-review.md)
- [Review of the weakened checks](weakened-checks.md)
- [Promises that were weaker than the brief, or disagreed](promise-corrections.md)
- [Restored checks](restored-checks.md)
- [An independent test of the fixes for 0.4.0](review-of-0.4.0.md)
- [Review of backups and availability zones](review-of-backups.md)
- [Review of moved rows, the engine conversion, feeds, expiry and queues](review-of-data-services.md)
- [Review of expiry and queues](review-of-expiry-and-queues.md)
- [Review of the native engine](review-of-native-engine.md)
- [Earlier bugs, seeded bugs and compatibility of 0.4.0](final-regressions.md)
- [Simulator design](simulator.md)
- [How the workloads check their answers](workload-checks.md)

## Early bugs, by component

- [Bugs in the client](bugs-client.md)
- [Bugs in the commit and read version paths](bugs-commit.md)
- [Bugs found in the controller](bugs-controller.md)
- [Bugs in the coordinators, the node and the command line](bugs-coordination.md)
- [Liveness bugs: long outages and a missing coordinator](bugs-liveness-outages.md)
- [Liveness bugs in retirement and repair](bugs-liveness-repair.md)
- [Bugs in the log and the storage engines](bugs-log.md)
- [Bugs found in the storage role](bugs-storage.md)
