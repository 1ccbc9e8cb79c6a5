# Hot keys, noisy neighbors and overload

These runs are of versions up to 0.3.0, with RocksDB. [The manual](../../docs/performance.md) has the current figures.

These are measured figures; [the design page](../../docs/design/contention.md) describes the mechanisms. Each table comes from one or two
scenarios of `benchmarks/contention.py`, with every answer checked:

```sh
benchmarks/contention.py --directory D --scenario NAME --duration SECONDS [--layout '--stateless-nodes 1 ...']
```

The script starts a new cluster for each run. It gives the servers 5/8 of the cores and the clients the rest; a neighbor's clients
get half of those. Unless noted, the commit was 33d65ab, the layout was the default, and the machine was an otherwise idle 32-core
AMD EPYC virtual machine with one disk for all nodes. Every run is listed, in order.

| Goal | Result |
|---|---|
| Hot keys: 5 times FoundationDB's rate, a twentieth of its p99 | Missed, here and on [the slice](slice.md#other-loads) |
| At most 2.2 attempts per commit, and no client starves | Met |
| 80% of the best goodput from 50 to 10,000 clients | Met from 200 clients; 40–44% with 50 |
| The p99 of quiet tenants at most doubles | Met in 2 of 3 runs beside a hot range or scans, and in 1 beside a flood. **Missed** beside bulk writes and 10 MB commits |
| A bulk writer keeps 80% beside one commit a second | Met. But `bench --load-only`, whose large and small tenants load together, takes about twice as long as without credits |
| Overload triggers no recovery, and memory is bounded | Met |
| Overload keeps 90% of the peak | Met in 4 of 6 runs. Small transactions: 88–103%. 10 MB commits: about 83–100% |
| Normal latency within 2 s of an overload | Met. The write p99 of a light load, before → 1.5 s after, in the four runs that recorded it: 16 → 11; 49 → 20; 10 → 11; 14 → 10 ms |
| Queues do not collapse or slow down with age | Met |
| Uncontended traffic pays at most 3% | Missed: 3.7% |

## Hot keys beside FoundationDB

`hot-range`, 20 s, at commit 41f98f6, with 2,000 clients on 50 keys. Both systems alternated on the same 5 server cores and 3 client
cores of a machine whose other 24 cores were saturated. Each had three storage and three log processes. CirrusKV had four stateless
processes; FoundationDB 7.3.79 had three, and the memory engine. Pass `--fdb-cluster-file` and `--fdb-library` to include it.

| Keys | System | Commits/s | p99 (ms) | Attempts per commit | Fewest commits of a client |
|---|---|---|---|---|---|
| 1 | CirrusKV | 28,707; 25,549; 21,947 | 307; 299; 299 | 1.99 | 185 |
| 1 | FoundationDB | 4,983; 5,975; 5,903 | 5,177; 4,522; 4,784 | 3.8–4.1 | 2 |
| 1 | Ratio | 5.8; 4.3; 3.7 | 17; 15; 16 | | |
| 2 | CirrusKV | 10,601; 10,725; 10,159 | 377; 500; 447 | 2.01 | 90 |
| 2 | FoundationDB | 3,181; 2,988; 2,299 | 6,750; 6,947; 7,995 | 5.0–5.7 | 0 |
| 2 | Ratio | 3.3; 3.6; 4.4 | 18; 14; 18 | | |

Alone on the idle 32-core machine, in runs of 3 s:

| Keys | Commits/s | p99 (ms) |
|---|---|---|
| 1 | 39,603; 41,666; 37,326 | 172; 145; 172 |
| 2 | 18,439; 20,171; 17,776 | 229; 209; 248 |

A key admits one commit per conflict window, so the limit is 50 divided by the window, or half of that with two keys. The table takes
the window from an unloaded read-modify-write. A contended one can be shorter, because the nodes then poll and a retry fetches its read
version early.

| Machine | Window (ms) | One key: limit | Reached | Two keys: reached |
|---|---|---|---|---|
| The 8 cores above | 1.23; 1.14; 1.55 | 40,700; 43,900; 32,300 | 71%; 58%; 68% | 52%; 49%; 63% |
| 32 cores | 1.47; 1.34; 1.58 | 34,000; 37,300; 31,600 | 116%; 112%; 118% | 108%; 108%; 112% |

With two keys at commit bc789ed, the 32-core machine had a load average of 85 to 94 from other work, mostly at idle priority. Both
systems alternated on 20 server cores, CirrusKV for 4 s and FoundationDB for 10 s:

| System | Commits/s | p99 (ms) | Attempts per commit |
|---|---|---|---|
| CirrusKV | 3,721; 4,442; 4,332 | 991; 877; 868 | 2.05–2.08 |
| FoundationDB | 1,573; 1,636; 1,453 | 7,930; 7,930; 8,192 | 6.4–6.9 |
| Ratio | 2.4; 2.7; 3.0 | 8; 9; 9 | |

## Client counts

`client-counts`, 2 s: commits/s with one key for each transaction.

| Clients | With `on_error` | Retrying at once |
|---|---|---|
| 50 | 16,306; 16,836; 17,409 | 16,396; 17,107; 16,498 |
| 200 | 37,679; 39,038; 37,295 | 33,542; 39,996; 31,706 |
| 2,000 | 37,000; 42,240; 39,511 | 38,734; 42,229; 36,678 |
| 10,000 | 36,445; 40,972; 37,605 | 39,175; 42,521; 38,627 |

From 200 clients on, the rate is 82% or more of the best in its series. Fifty clients reach 40–44%: with random keys, they leave
about half of the 50 keys idle. The slowest of 10,000 clients made 5 or 6 commits, against a median of 7 or 8.

## Noisy neighbors

This section and the next alternate 0.1.0 with commit 726cac7. The machine had **other work, at a load average of 60 to 120** and mostly
at idle priority. That raises the p99 alone about fivefold, so the ratios on an idle machine may be higher.

`beside-each`, 3 s: the p99 in ms of `tenant-mix` at 30,000/s, alone, beside one more tenant, and alone again as a control. The flood
is a closed loop of 2,000 clients that rewrite two keys. `beside-NAME` runs one neighbor on a cluster of its own.

| Neighbor | Its commits/s | Read-only | Writing | 0.1.0: read-only | 0.1.0: writing |
|---|---|---|---|---|---|
| None | | 5.4; 5.8; 6.5 | 10; 12; 14 | 6.7; 8.4; 5.6 | 19; 24; 9 |
| `hot-range` | 6,788; 6,590; 6,520 | 7.2; 7.2; 7.1 | 15; 18; **31** | 5.8; 7.7; 5.6 | 16; 15; 12 |
| `reverse-scan` | 391; 358; 366 | 6.7; 6.5; 7.7 | 12; 14; **39** | 6.1; 7.9; 10.1 | 16; 48; 16 |
| `flood` | 12,064; 13,529; 11,586 | 9.0; 8.6; 10.4 | **32**; 18; **34** | 14.2; 15.6; 10.6 | 26; 27; 36 |
| `bulk-load` | 120; 128; 86 | **12.5**; **14.6**; 9.0 | **68; 26; 51** | 17.2; 17.9; 12.7 | 27; 33; 22 |
| `large-transactions` | 3; 3; 4 | **868; 73; 48** | **1,008; 234; 117** | 496; 82; 172 | 975; 180; 524 |
| None again | | 5.5; 4.6; 7.2 | 13; **119**; 27 | 10.0; 13.4; 11.5 | 41; 21; 125 |

Bold figures are over twice the p99 alone. A 10 MB commit is indivisible, and delays every later version while it is copied and synced.

`bulk-writer`, 3 s, at b16c5b8: commits/s of `bulk-load`, whose rate also falls as the cluster fills.

| Version | Alone | Beside one commit a second | Alone again |
|---|---|---|---|
| Current | 417; 382; 252 | 365; 321; 274 | 263; 210; 217 |
| 0.1.0 | 354; 375; 329 | 26; 29; 22 | 401; 327; 252 |

## Overload

Both scenarios had 1 stateless, 3 log and 3 storage nodes, and no run had a recovery. `overload`, 3 s: `tenant-mix` offered at three times
the closed-loop peak, by 30,000 clients. The stateless node limits the peak, and now also checks [first reads](../../docs/design/client.md#first-reads).

| Version | Peak (/s) | Goodput | Largest node: without, with storage (MiB) |
|---|---|---|---|
| Current | 201,818; 197,286; 205,538 | 88%; 103%; 101% | 107, 862 |
| 0.1.0 | 282,862; 265,715; 276,782 | 95%; 98%; 88% | 120, 800 |

`large-commits`, 2 s: commits/s of 10 MB. So short a run counts about 20 commits, and does not show the loss of a third to a half that 0.1.0 has
in runs of 5 s.

| Version | 4 writers | 24 writers | 4 writers again | Attempts per commit | Largest node: without, with storage (MiB) |
|---|---|---|---|---|---|
| Current | 8; 8; 8 | 11; 10; 10 | 11; 12; 11 | 1.0 | 325, 1,837 |
| 0.1.0 | 9; 8; 9 | 10; 10; 10 | 10; 9; 11 | 2.2 | 478, 1,860 |

## Queues

`queue`, 2 s: one queue commits 2,344; 2,405; 2,328 times a second with 1,000 producers and 1,000 consumers, and 2,161; 2,175; 2,130 with 10 of each.
Either way a commit takes 2.0 attempts.

`queue-head` needs the target `queue_head_benchmark`. It ran on 8 cores of the saturated machine, with three storage nodes and
`--memory 256MiB`, so that the items and their clears reach RocksDB. Each read starts at the beginning of the key space.

| Dequeues | Head read p50 (µs) | p99 (µs) | After a restart: p50 | p99 |
|---|---|---|---|---|
| 1,000 | 109; 104; 222 | 324; 236; 1,081 | 117; 140; 123 | 284; 687; 873 |
| 10,000,000 | 92; 254; 123 | 205; 1,678; 539 | 90; 238; 116 | 193; 1,341; 296 |

The first transaction after the 10 million took 12–49 ms, and the first after a restart 2–4 ms.

## Queue examples

`benchmarks/queue_scaling.py --items 40000` dequeues for 2 s through the Python binding, in up to 8 processes, and checks that each item was
delivered once or is still queued. This is one run at commit ccfcf9b, on the 32-core machine with a load average of 80.

| Consumers | 1 | 4 | 16 | 64 |
|---|---|---|---|---|
| `examples/task_queue.py`, items/s | 243 | 168 | 225 | 245 |
| `examples/partitioned_queue.py`, items/s | 214 | 738 | 2,418 | 7,154 |

The partitioned queue scales only while many more partitions have items than there are consumers. In both queues a push wakes every idle consumer.

## Cost without contention

`uncontended`, 6 s, at commit 41f98f6, against a temporary build without the fair queue, tenant meters, turn budgets, held replies, retry
scheduler and conflict sampling. The builds ran at the same time on 10 cores each, with 7 nodes, and changed cores for each of 12 pairs.

| Build | `tenant-mix` per server core: median | Range |
|---|---|---|
| Without | 117,339 | 92,187–126,707 |
| With | 112,397 | 90,369–122,167 |

The mean cost in a pair is 3.7%, with a standard error of 0.7%. The median is 3.1%, and the range 1.5–10.4%.
