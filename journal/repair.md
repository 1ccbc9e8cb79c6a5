# Repair: spares, reboots and moves

## Restoring a copy with few bytes

With D bytes on each node, three nodes to a machine and no spare, 0.1.0 wrote 9 D to evacuate a lost machine's teams, and more to move shards
back. These are counts from the design, not measurements.

| Option | Bytes for a machine | Verdict |
|---|---|---|
| A node holds replicas of several teams | 3 D | Not built: reports, endpoints and the memory budget all assume one team for each node. |
| Wait for the replacement machine | 3 D | Rejected: two copies for an unbounded time is no safe default. |
| Always keep a machine's worth of spares | 3 D | Rejected below 60 nodes, where it idles over 5% of a cluster that may never need it. |
| Evacuate one team, whose survivors repair the other two; then keep the replacement as spares | 5 D once, then 3 D | Built, with spares from the start at 60 nodes. |

## Reboots

A failure timeout of 10 minutes would delay every real repair. So an unplanned outage still starts one after 30 s, which the node's return ends,
and only `cirruskv maintenance` postpones it. Its end is a version, because no clock is shared. A suspect keeps the 60 s hold: it may be unable to read
an old generation, and only a trim makes it rebuild.

## Moves as tables

| Option | Verdict |
|---|---|
| Copy the source's own tables | Rejected: those of the upper levels span all shards, and the range would need the stream since the source's durable version, up to 35 s. |
| Keep the row path for ranges that the row table has seen | Rejected: two paths. |
| Read pages as before, and write many as one table | Built. |

Bypassing the row table has four hazards, each with a seeded bug in `tests/mutations/transfer.toml`: a pending deletion of an earlier copy, a pending
clear from the stream, a range that is cached as empty, and the rows of an interrupted fetch.

The guess that the 24 MiB/s limit was the only one was wrong. At a load average of 85 on 32 cores, evacuating 0.5 GB took about 30 s with 0.1.0 and
with tables alike, at about 10 MB/s for each destination, which had one page in flight. Hence four shards at once.

`repair_benchmark.py --scenario evacuation --gigabytes 0.05 --keys 4000000 --memory 512MiB --rate 10000`, one run each, at a load average of about 105:

| Build | Fetched | Fully replicated, of which 30 s are the timeout | Read-only p99 of a typical second: before, during |
|---|---|---|---|
| 0.1.0 | 1,411 MB in 25.3 s | 60 s | 16 ms, 22 ms |
| Tables, four at once | 1,394 MB in 16.9 s | 52 s | 15 ms, 37 ms |

That is 1.5 times as fast, against a goal of 5, and the p99 more than doubles. With 20,000 transactions/s and a load average of 140, the same build
fell seconds behind during the evacuation. Moves do not yield to reads, and only separate machines can show how much that matters.

## Rebuilds

Teammates have different files, so a checkpoint has one source. Starting a member with all ranges incomplete would use all sources and need no log
retention, but each fetched table passes through compaction, while a checkpoint is written once. It was not built. A copy now resumes by whole files,
with no state at the source, so an absent receiver still holds no logs.

## Where clients waited during a move

On the slice, the slowest transaction of an evacuation took 74 s. On one machine (9 nodes of 0.8 GB, `--memory 256MiB`, 30,000/s, a warm page cache) the
same code passed with 0.2 s, so that run was not reproduced. Profiles and metrics of it showed three costs beside the fixed rate. The fourth row is from reading.

| Finding | Change |
|---|---|
| 67% of the storage nodes' CPU during balancing was compaction. Each fetched table ended with the engine's reserved key, so it overlapped everything and went through level 0. | Narrow tables, ingested into the last level. Compaction was 6% in a later profile, of an evacuation under load. |
| 8 MB more resident memory shrank the row table from 115 to 30 MiB, because eviction frees few whole pages. The stream then paused, and mean version waits reached 200 ms. | Pages stream into the file (60 to 80 MiB remained), and transfers may exceed the ceiling by 10 MiB (85 to 125 MiB on destinations). |
| The two survivors sent every shard three times. | Relays. |
| Up to 48 page reads shared a source's 8 read threads with its clients. | Three at once. |

Streams still pause at 60,000/s on two teams of such small nodes, without any transfer. The memory feedback is that steep.

## A limit that follows the delay

| Option | Verdict |
|---|---|
| A lower fixed rate | Rejected: no rate suits both a tunnel on four cores and idle NVMe disks. |
| Thread and I/O priorities | Rejected: they reach neither the event loop nor the network. |
| A fixed target delay | Rejected: the usual delay is 0.3 ms on loopback and 5 ms on the slice. |
| A multiple of the usual delay | Built. |

Runs on the slice at 25,000/s, one each. The changes within a row were not measured apart, and the last row also has the new table reader.

| Build | Slowest transaction | p99 read-only/writing (ms) | Fully replicated after |
|---|---|---|---|
| Fixed rate | 74 s | | 142 s |
| 51fa0db: 1.5 times the usual delay, narrow tables, three page reads; 2.2 GB for each node | 0.11 s | 30/47, as without a fault | 245 s |
| ffa6c4f: twice the delay, that of commits included; relays; the planning below; 1.7 GB | 0.31 s | 27/47, against 21/35 | 93 s |

The second run showed two faults of planning. Three teams shared two machines, so the first team's survivors could repair only one other, and a second team was
evacuated. That evacuation continued after a replacement had joined, and took most of its source's limit. New teams now avoid repeated pairs of zones, and such
moves are cancelled. A third fault came from reading: nodes that time out in different rounds each made their team the one to evacuate.

The first guess for forgetting an outdated usual delay was to learn from every sample below a quarter of it. That drags the mean of a skewed distribution
down, so it compares two averages instead. After a bulk load on a throttled disk, targets of 170 ms were still seen.

## Rebuilds from all sources, and spooling

Fetched tables no longer pass through compaction, so a rebuild could fetch rows from both teammates and follow the stream meanwhile. It was again not built. On
the slice a survivor sent rows at 45 to 80 MB/s, and one source sent files at 50 to 120 MB/s. Two sources would gain at most a factor of two, at the CPU cost of
decoding every row, and a damaged copy would still need the path for files. In the last run the pacer allowed twice the rate of the files; what limited them is unknown.

A spool on the spare would need the rollback rules of a log. Expiring checkpoints bound the retention with the code that already resumes a copy.

## A reboot looked like a burst

The first run of `--scenario reboot` failed: the member replayed ten minutes of writes within seconds, its traffic sample reported that rate, and 215 MB
moved away and partly back. Mutations that are over 5 s old no longer count as traffic.

## Remaining figures

One plain TCP flow between the slice's machines carries 233 MB/s, so the last rebuilds there used 21 and 35% of it. An earlier run reached 112 MB/s with one read at a time, on
other machines; three parallel reads have shown no gain. On one machine, a rebuild left the writing p99 of each second at 8 to 10 ms while the disk took 865 MB/s. The disk then slowed
for 6 s, with 42 to 99 ms.

On nodes with 1.1 GB, a request for the loads of 1,140 ranges, of which 338 and 490 had rows, took 25 to 58 ms. Directly after commits of 0.1, 1 and 5 MB, size estimates were within 5%.

## Rebuilds with the native engine (measured, not changed)

`repair_benchmark.py --gigabytes 1.5 --keys 100000 --duration 20 --memory 512MiB`, one run, with all processes on four cores of a loaded machine, at 75,000 transactions/s.
It restored 1,882 MB at 220 MB/s, and the writing p99 of the run rose from 13 to 55 ms. Both miss their goals.

| Phase | Duration | Writing p99 of its seconds |
|---|---|---|
| Copy from one source, from a limit of 16 MiB/s upwards | 4.9 s | 23 to 49 ms |
| Verification of all files, unpaced | 2.2 s | 19 to 22 ms |
| Replay of the stream since the checkpoint | 1.4 s | 70 to 113 ms |

The seconds were matched to the phases by their order, so the last column may be shifted by one. Three designs were considered, and none was built:

| Design | What it needs | Why not yet |
|---|---|---|
| Files from all teammates, each for one key range | A checkpoint at one agreed version on each source, which waits for the 5 s read window; a checksum seed for each table that survives renumbering; a merge of manifests; resumption by range | The receiver's disk and link are as fast as one source's, so it halves each source's load but barely raises the rate. One machine cannot show the gain. |
| Verify each table when it arrives | The manifest first, a verification without an open engine, and a record of verified files across attempts | At most 35% more throughput here, for the same device reads. |
| Moves that copy whole tables of the base run | The same renumbering, and the upper runs' changes as rows | Not begun. A dropped range already deletes the tables that lie wholly inside it. |
