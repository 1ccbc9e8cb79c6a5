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
