# Which replica a read goes to

## Problem

A message costs about 7 µs, and a row that is not in a storage node's memory costs an engine read. The first suggests sending
a turn's reads to one replica, in one write. The second suggests sending each key to its own replica, so that the three
caches hold different keys.

## Options

| | One replica per team and turn (commit e5dd5d0) | One replica per key (chosen) |
|---|---|---|
| Engine reads per read, 2 million keys, `--memory 512MiB` | 0.440, 0.415 | 0.313, 0.314 |
| Storage CPU per commit in those runs | 35.7, 36.6 µs | 25.4, 30.9 µs |
| Commits/s per server core at 60,000/s, 500,000 keys, all in memory | 32,100, 36,200, 33,000 | 33,600, 34,400, 50,100 |
| Commits/s per client core in those runs | 61,500, 64,800, 66,500 | 63,000, 62,400, 74,000 |

The runs of `cirruskv bench --workload tenant-mix` alternated, on 32 shared cores at a load average of 35 to 58, so the CPU
figures are noisy; the 50,100 comes from a run that was starved and therefore batched more. The engine read counts do not
depend on the load. The second column was measured without any spill; with it, the ratio was 0.297 and 0.293.

I expected three times the writes to show in the CPU figures, and started with the first option for that reason. With one or
two teams it did not show. It was not measured with many teams, where a client now connects to all three replicas.

A pure hash would put a hot key on one node. A read therefore spills to another replica whose latency times
(outstanding + 32) is less than half. Without the 32, any burst would move keys and undo the gain.

## Read version batches in flight

One batch instead of two gave 32,700 and 32,800 commits/s per server core, against 32,100 and 36,200: no measurable
difference. Two stay, because a transaction then rarely waits for another's round trip.

## Light clients and noisy latencies

On the slice a client sends about 4 reads a second to each replica, with latencies of 3 to 30 ms. A latency older than 1 s counted as
500 µs, and the next sample then replaced the mean, so by reading, the ratio of two was often met by noise. The mean now never resets,
and the hashed replica is judged by the lowest of its last four samples. `ReplicaChoice.LightClientKeepsToTheHashedReplicaDespiteNoise`
models that client, and requires that under 1% of its reads are diverted. The effect on cache hits was not measured by itself.

## Hedges under overload

With storage as the limit, three times the capacity gave 61 to 67% of the peak. The set-up here is the disk mix with 3 million keys, all seven servers on one core and 24 client
processes on three. It alternates a closed loop of 768 transactions with an open loop of 30,000 at three times its rate, for 10 s each. The machine's load average was about 110,
so **the counts are the evidence, and the rates are not**. The first closed loop after loading is omitted, because the engines were still writing.

| Client | Loop | Storage reads for each transaction | Engine reads for each transaction | Commits/s |
|---|---|---|---|---|
| Before | Closed | 1.244 | 0.74 | 14,554 |
| Before | Three times | 1.302, 1.301 | 0.85, 0.81 | 13,215, 11,969 |
| After | Closed | 1.237, 1.234 | 0.80, 0.70 | 11,413, 11,369 |
| After | Three times | 1.239, 1.228, 1.226 | 0.79, 0.71, 0.73 | 11,272, 13,264, 13,559 |

The further reads were hedges, which go to a replica that does not cache the key. A hedge that overtakes is refunded, so the budget of a tenth bounds little when all replicas
have queues, and the overtaken replica then loses all its keys for 0.1 s or more. A client with a backlog now hedges only if the replica is silent.

A first reproduction in memory gave 63%, but its closed loop ran before the first flush. Alternating the loops there gave 67 to 99%, with too much drift to compare clients.
