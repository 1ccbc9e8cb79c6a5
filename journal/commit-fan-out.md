# The processes that a commit waits for

State: the wait is reproduced in the simulator. The group count now [follows the load](role-counts.md), and one group needs no relays. The designs below are not built.

## Problem

On the real fleet at 250,000 transactions/s, cebbc8d4 spent a mean of 10 ms in the queue, 9 ms in resolution and 52 ms in logging, for a
sync of 1.4 ms and a round trip of 3 ms. Ten proxies each send every version to 15 logs. The hosts withheld 8 to 12% of the cores. The guess
was that a commit waits for the slowest of those 150 links.

## Method

**Every figure below is simulated**, unless it is called real. The servers are those of 8e9027ee.

```
cmake --build build --target commit_fan_out_benchmark
build/bin/commit_fan_out_benchmark --seed 1 ARGUMENTS
```

The defaults are ten proxies, five log groups, 15 storage nodes, 50 clients and 10 s of `tenant-mix` at 5,000/s, with round trips of 2 to 4 ms
and a mean sync of 1.4 ms. Each server process is paused for 10% of the time, independently, for exponentially distributed durations. A run
takes about 10 s. Cells are means of seeds 1 to 3, in ms. Stage times are the proxies' own metrics.

**The mean stall of 33 ms is fitted to the 52 ms**; the real stalls were not measured. Seed 1 gives:

| `--stall-ms` | None (`--stall-fraction 0`) | 3 | 10 | 20 | 25 | 30 | 33 |
|---|---|---|---|---|---|---|---|
| Logging | 8.2 | 13 | 23 | 36 | 42 | 48 | 47 |

| | Queue | Resolution | Logging | Sync | Writing p50, p99 | Read-only p50, p99 |
|---|---|---|---|---|---|---|
| Real | 10 | 9 | 52 | 1.4 | 102-108, 422-664 | 23-27, 201-246 |
| Defaults | 9.3 | 4.5 | 51 (47 to 55) | 1.5 | 80, 266 | 9.7, 103 |
| `--storage-nodes 3 --rate 1000`, the smallest run | 0.9 | 4.7 | 47 | 1.5 | 68, 227 | 14, 114 |

So stalls alone can produce the wait, without load or subscribers. That does not prove that they did on the fleet. Resolution and reads are
about twice too fast: the model has no packet queues and no slow clients, and all its machines are equally slow.

## The cause

| `--proxies` | `--groups` | Logging | Writing p50, p99 | Logging with `--stall-ms 10` | Logging without stalls |
|---|---|---|---|---|---|
| 10 | 5 | 51 | 80, 266 | 24 | 8.2 |
| 3 | 5 | 49 | 84, 294 | | |
| 1 | 5 | 35 | 61, 248 | 17 | 5.6 |
| 10 | 2 | 33 (one seed) | 55, 213 | | |
| 10 | 1 | 20 | 46, 229 | 12 | 5.9 |
| 3 | 1 | 15 | 40, 209 | | |
| 1 | 1 | 10 | 26, 216 | 7.8 | 5.0 |

| `--stalled-role`, two seeds each | `logs` | `proxies` | `sequencer` |
|---|---|---|---|
| Logging | 41 | 17 | 8.9 |

In this model the guess is half right. **A commit waits for the slowest of 15 log processes, and the number of links predicts little**: 15 links
cost 35 ms with five groups, and 30 links cost 20 ms with one. At least one of 15 logs is stalled 79% of the time, and one of three 27%. The expected
longest remaining stall is 36 ms and 9 ms, which matches the table. A proxy delays the others only if it stalls between a submission and its
append. A sole proxy shares the sequencer's process, so its rows also save two hops. The model stalls processes, not links, so it cannot
rule out further delays of single links.

- No layout brings the writing p99 below 200 ms at stalls of 33 ms. While every replica must acknowledge, the p99 follows the stalls of three
  logs and the sequencer, and the goal of 100 ms needs [placement](placement.md) on machines that stall less.
- One group raises the read-only p99 from 103 to 150 ms, probably because read versions can no longer take turns among groups.
- Five of the 36 runs with stalls of 33 ms had a recovery. The program then prints no figures, and they were not repeated, so the cells with fewer
  seeds are biased low. The guess is a stall beyond the failure detector's timeout of about 200 ms.

## One of ten proxies is 30 ms slower

`--proxy-delay-ms 30` delays all that one proxy sends. Stage times then cover the other nine; latencies cover all clients.

| Other arguments | Logging | Writing p50 | p80 | p99 |
|---|---|---|---|---|
| `--stall-fraction 0` | 8.2 → 32 | 24 → 49 | 25 → 55 | 34 → 122 |
| `--stall-fraction 0 --groups 1` | 5.9 → 27 | 21 → 46 | 23 → 50 | 31 → 118 |
| None | 51 → 68 | 80 → 112 | 134 → 175 | 266 → 325 |

The slow proxy had at most 16% of the commits, so the others' p99 is at least the overall p80. Without stalls it thus **rises by at least 60%**, from
34 to 55 ms or more, against a goal of 20%. It was not measured directly. Fewer groups do not help.

## Options

| Option | Assessment |
|---|---|
| Groups follow the bytes, and relays feed storage | First. One group saves 31 of the 51 ms, and changes neither the commit protocol nor a disk format. |
| One group without relays | Real: the writing p50 at 50,000/s rose from 55 to 125 ms, with three proxies. Each log had 96 subscribers at up to 250 batches/s, and those machines slow down above 17,000 packets/s. The benchmark lacks that cost, so its rows with one group are the best case for relays. |
| One member of a team forwards to the others | No new role, but one stall then delays all three replicas, and a second read cannot avoid it. |
| A batcher beside the sequencer | Second. It saves 16 ms alone and 10 ms after the first, and only it addresses the slow proxy. |
| Payloads first, order afterwards | A variant [gained nothing](parallel-payloads.md) on real machines, and it still waits for every log. |
| A majority of each group acknowledges | It would shorten the tail, but a recovery could no longer proceed from one replica. |

## Pacing and counts do not shorten the tail

The second fleet run had a p50 of 5.3, 8.5 and 55 ms in the queue, resolution and logging, and 12 ms for a confirmation. These arguments give about the same (simulated; seeds 1 and 2):

```
commit_fan_out_benchmark --proxies 16 --read-version-proxies 13 --groups 5 --packet-costs --stall-fraction 0.17 --stall-ms 20 \
    --rate 10000 --clients 200 --keys 200000 --seconds 8 --warmup-seconds 2
```

| Change, each alone | Mean queue | Mean logging | Writing p50 | Writing p99 | Verdict |
|---|---|---|---|---|---|
| None | 6.8; 7.8 | 60; 59 | 93; 94 | 227; 223 | |
| 16 open batches, a quarter of the oldest one's age apart | 5.4; 4.9 | 59; 60 | 90; 93 | 229; 215 | Not kept: a recovery would leave twice as many outcomes unknown. |
| A log spaces its reports by an eighth of the commit lag | 7.6; 7.9 | 63; 57 | 97; 92 | 244; 221 | Not kept. It saves packets at the sequencer, whose machine this run does not saturate. |
| 10 commit proxies | 10.4; 8.0 | 54; 53 | 90; 88 | 234; 215 | Kept: a formerly configured count now falls to a third of the hosts, which frees 6 of 32 for read version proxies. |
| 3 groups | 7.8; 6.7 | 52; 50 | 88; 83 | 227; 213 | Not kept: the logs would hold 40% less time for a backup or an absent member. |
| 2 groups | 6.2; 5.0 | 45; 47 | 76; 80 | 244; 279 | Not kept |
| 10 commit proxies and 3 groups together | 6.4; 8.0 | 41; 47 | 74; 83 | 211; 215 | |

**No row moves the p99**, because the longest stall of n machines grows only with the logarithm of n. A quorum of logs would, but a commit must be durable on every log of its generation.
A group cannot skip a version either: at this rate nearly every batch has mutations for each. Confirmations already take turns among the groups, and a later one answers the earlier batches.

## Design: stream relays

A relay is a role without a disk. It caches the newest entries of one partition of the team streams, from one log of one generation. A stream's
partition is `stream / group_count % partition_count` within its group, so a new team needs no registration. Member `i` of a team reads from the
relay of log replica `i`, so teammates share neither a relay nor a log. With 288 storage nodes, one group and four partitions, the 12 nodes that lose
their logs become relays. By calculation a log then sends 1,000 batches/s instead of 24,000, and a relay 6,000. Metadata streams and backups keep reading from the logs.

### Messages

| Message | Content |
|---|---|
| `ClusterView.relays` | For each: the instance, generation id, group index, replica index, partition index and partition count. It is not in the register. Nodes run the listed relays, as they do read version proxies. |
| `SubscribePartitionRequest`, relay to log | `partition_index`, `partition_count`, `position`. The log serves it from memory only, and starts later if its cache does. |
| `PartitionBatch`, its item | `previous_version`, `end_version`, `known_committed_version`, `is_contended`, `commit_lag`, and the entries of each stream that has any. The log sends one for each interval with progress, and heartbeats. It never pauses. |
| `SubscribeRequest`, `StreamBatch`, `StreamDemandMessage` | Unchanged; the relay serves them with the log's code. |

### Invariants

1. **Coverage.** A relay holds every entry of its partition in one interval `(begin, end]`. A batch whose `previous_version` is not `end` empties
   the cache, and ends the subscriptions. A subscription with a position below `begin` ends with `end_of_stream`.
2. **No new facts.** Each entry, `end_version` and `known_committed_version` that a relay sends is bounded by, or copied from, a batch of its log. A relay
   is thus equivalent to a slow connection to that log. It sends no heartbeat while its log is silent, so the cursor's timeout still works.
3. **One generation.** A relay has a new service id in each generation, and refuses a request with `end_version`. Only logs serve an ended generation.
4. **No authority.** A relay serves no fence, confirmation, durability or tail copy request. No trim waits for it. Its errors never count towards
   `stream_trimmed` or a failed round of `ReplicaFailover`.
5. **Bounded memory.** It evicts its oldest entries at a fixed size, and ends the subscriptions behind them. It always reads its log's stream.

### Failures and recovery

| Event | Handling |
|---|---|
| A relay is lost, or 200 ms overdue | The cursor tries the partition's other relays at the same position, and then the logs. The controller replaces the relay without a recovery. |
| A storage node lags or restarts | It reads from a log, and returns to its relay once a batch reaches the log's known committed version. A backoff prevents oscillation. |
| A recovery | Fencing, the recovery version and the tail copy are unchanged. The cursor drops its subscription and rolls back as today, and reads the rest of the old generation from its logs. New relays start from the new view, and the recovery does not wait for them. |
| The group count changes | Through a recovery, as today. |

The main risk is the time after a recovery, when all storage nodes read from three logs. A log must therefore lengthen the interval of its direct subscribers
beyond 4 ms, so that its total stays at 10,000 batches/s. The stream also takes one more hop and passes one more process that can stall.

### Shortcuts that give wrong answers

| Shortcut | Why the design avoids it |
|---|---|
| Logs answer the proxy while read versions come from the sequencer | One group already takes the lowest durable version of its logs, if higher. Several groups still answer through the sequencer. |
| A read version from one of several groups | Unchanged: that rule applies only to a sole group. |
| A majority of a group confirms a read version | Every replica still confirms. |
| A group without mutations skips a version | Every log still gets every record. |
| Other nodes confirm a read version | Invariant 4. |
| A relay's acknowledgment counts as durable, or a missing payload as empty | Relays acknowledge nothing. A stream is empty only within the coverage of invariant 1. |
| "No write" is used across a recovery, a shard move or a tenant change | `end_version` describes one stream in one generation (invariant 3), and never reaches clients. Moves and tenant changes travel as today. |
| A resumed TLS session; a lease or cached read version | Not used. |

### Steps

Paths are below `src/`.

1. Give the benchmark the packet costs of `simulator/scenarios/calibration_scenario.cpp`, and run one group with 288 storage nodes. It must show the real
   slowdown first. Logs can now pause idle streams, which may have reduced it.
2. Add the messages and the role kind in one commit: `protocol/log_messages.h`, `protocol/cluster_state.h`, and the golden bytes.
3. Move `roles/log/stream_cache.cpp` and the memory path of `roles/log/subscriptions.cpp` to `cluster/streams/`, because a role never includes another. Serve partitions in `roles/log/log_server.cpp`.
4. Add a directory for the relay role, with a class without I/O that asserts invariants 1, 2 and 5, and host it in `node/`.
5. Choose sources in `cluster/streams/stream_cursor.cpp` and `cluster/streams/stream_cursor_failover.cpp`. Storage passes its member index.
6. In `roles/controller/placement/`, place one partition for each 24 teams, and no relay below that size. Derive the group count from the logs' byte rate, with
   hysteresis as in `node_demand.cpp`. The threshold needs a measurement; the real 40 MB/s must fit one group. Free log space must count too, since one group retains five times the bytes.
7. Draw relays in ordinary seeds, and crash and pause them. Compare each relayed batch with the log's in `simulator/checks/`. Seed three bugs: a gap that keeps the
   cache, a relay that serves an ended generation, and a relay error that counts as a trim. Then time dependent reads, watches, hot keys and recovery.

## Afterwards: a batcher

Front proxies validate, reduce and queue commits, and forward them in batches. The batcher is today's `ProxyState` in the sequencer's process, so a version is granted
only to a payload that is already there. A front proxy never forwards a batch twice; after a lost connection it answers `request_dropped`, and the client looks up the
outcome. Its loss then ends no generation. The open question is capacity: that process would send three times the written bytes, 120 MB/s at 250,000/s, and as a sole proxy it
[saturated](commit-hops.md#when-the-shared-process-lacks-cpu-time) at about 400,000/s on a real machine. 1,000,000/s needs several batchers, and a slow one again delays all.
