# First reads

A read-only transaction took six serial hops: four for the read version and two for the read. On machines with round trips
of 2 ms that alone uses the whole latency goal.

## Who validates

Only the first option was built. The figures for the others are estimates at 1,000,000 transactions/s.

| Option | Assessment |
|---|---|
| The resolver answers from its conflict history | No extra work for each write. The query goes to the sequencer's node in the same turn as the version request. |
| The sequencer streams all writes to each read version proxy | 16 proxies times 600,000 writes/s is about 80 MB/s from one node. |
| A table of hashed key prefixes at the sequencer | Constant time for ranges, but about 25 stores for each write, and one tenant's load makes the others miss. |

## Decisions

- **The storage node chooses K.** A client at 125 transactions/s knows no recent version, and a recent one would make the read
  wait for the stream. The client only sends its known committed version, so that it hits after its own write, and an upper
  limit from its clock, so that a hedged read does not pass the resolver's version.
- **One interval instead of several rules.** The resolver states that nothing changed in (L, H], and both K and V must lie in
  [L, H]. That covers an incomplete history, a raised read version and K above V. K needs no generation field, because the
  versions of generations are disjoint. It also lets a later request validate a read, which matters through `libfdb_c.so`:
  the network thread can send the request between two calls of the application.
- **Scans have an allowance for each tenant.** A fixed limit of 256 writes for each read would still let one tenant occupy the
  resolver. Conflict checks can move a busy tenant's whole list into trees, so the query searches those too.
- **The key table's hash has a secret seed.** L can come from another tenant's key in the same slot, so a known hash would
  reveal when a guessed key is written.
- **A commit that skips a write conflict range invalidates its whole tenant.** A second history was not worth its code.
- **A light client does not wait for its earlier requests.** Under the limit of two, a third transaction waited for up to a
  round trip. Spacing by time was rejected on paper, because it doubles a busy client's requests. The limit now applies only
  from six transactions in flight. A fifth concurrent transaction takes 4 hops in the simulator; the gain on machines was not
  measured alone.

## Measurements

The simulator counts 4.00 hops for a read instead of 6, after pauses of 0 to 1.1 s, and two fewer for a read and rewrite.
`benchmarks/count_hops.py` measured a p50 of 4.4 hops on processes, at a load average of about 65.

The rest ran on one 32-core machine with a load average of 60 to 100, through `libfdb_c.so`, with data in memory. The variants
alternated on one cluster, for 4 s each. Counts are reliable; timings are not.

| `tenant-mix`, 500,000 keys, 25,000/s | Hit rate | Storage reads | CPU seconds of the sequencer's node | Server cores |
|---|---|---|---|---|
| No early reads | | 152,431; 152,006; 151,913 | 1.26; 1.25; 1.23 | 2.10; 2.35; 2.02 |
| First reads | 98.2%; 98.1%; 97.9% | 154,794; 154,956; 155,131 | 1.31; 1.30; 1.29 | 2.01; 2.34; 2.08 |
| With the cache | 97.4%; 98.9%; 98.2% | 153,226; 150,361; 151,956 | 1.34; 1.25; 1.29 | 2.13; 1.97; 2.08 |

Validation costs the sequencer's node about 0.5 µs for each transaction at this rate. If that did not fall with larger batches,
it would be half a core at 1,000,000 transactions/s; no such rate was measured.

The cache saves 2% of the storage reads of `tenant-mix` with two client processes, and 98% when they read ten keys (125,930 to
2,228, one run). It is on by default. A client at 125 transactions/s should rarely reach its threshold.

## Hot ranges

The first guess was that exempting retries suffices. It did not: `hot-range` was slower in 9 of 11 pairs of runs, by a median of
10%. A third of the first attempts' reads missed, which is too few to stop them. Reads after a conflict now count as misses,
which halves the early reads. Commits per second afterwards, while the machine's load changed:

| Pair | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| First reads | 5,604 | 7,726 | 11,701 | 8,956 | 4,494 |
| None | 6,746 | 10,883 | 11,805 | 7,010 | 3,519 |

Eight more runs of each, of 2 s, averaged 6,594 with first reads (3,580 to 11,724) and 6,364 without (4,481 to 7,960). This noise
resolves no difference. The cause of the first loss was not isolated.

## Tests

`ShortVersionWait.ReadRelocatesAfterEveryKnownReplicaLags` expected a read from lagging replicas to fail. It now succeeds
correctly if the key is unchanged, so the test writes the key first and also checks the value.

## Reads that leave with their batch

At 250,000/s in memory, 0.3.0 served fewer transactions for each core than the baseline. The whole difference was in the storage nodes' event loops: 15 µs for each transaction
against 7.5 to 10.4, with three times the wake-ups. The baseline's reads had waited for their read version, and so had left in bursts. First reads left one by one, although their
read version requests still waited for the client's limit of two in flight. A first read now waits for the sending of its request, whose answer takes twice its hops anyway.

`local start -- --memory 4GiB` and `bench --rate 250000 --processes 8 --warmup 6 --duration 12`, alternately on an idle 32-core machine. Each run had a new cluster.

| Servers and client | Transactions/s for each server core | Storage event loops (µs) | For each client core | Read-only p50 (ms) | Writing p99 (ms) |
|---|---|---|---|---|---|
| 6f39b84 | 41,725; 71,875; 59,105 | 10.4; 7.5; 8.3 | 58,000-65,000 | 2.7-2.9 | 21; 10; 17 |
| 0.3.0 | 43,101; 43,695; 40,139 | 14.9; 15.0; 15.1 | 37,000-38,000 | 2.3-2.4 | 11; 14; 121 |
| e39623ae | 40,910; 47,923; 45,902 | 15.3; 12.7; 14.6 | 38,000-41,000 | 2.3-2.6 | 37; **778**; 11 |
| With this change | 63,779; 62,889; 59,837 | 8.0; 8.1; 8.3 | 46,000-48,000 | 2.2-2.3 | 11; 12; 13 |
| e39623ae, `libfdb_c.so` | 34,943; 40,158*; 40,546 | 15.6; 13.5; 14.9 | 23,000-25,000 | 2.4-2.7 | 108; **2,392**; 82 |
| With this change, `libfdb_c.so` | 52,559; 50,236; 42,767* | 9.1; 9.4; 10.1 | 27,000-29,000 | 2.4-2.8 | **713**; 13; **983** |

The library's runs followed the native client's on the same cluster, and include more writes of the engine. Those marked * completed only 212,000 and 223,000/s. The bold stalls occur with and without the change, and
their cause was not found; all 18 nodes share one disk. A read that needs the disk for longer than half a read version now ends later, by at most the wait of its batch. A client with fewer than six transactions
in flight never waits, so the fleet's light clients gain nothing.

## A third of the fleet's first reads missed

The first guess was the resolver's scan horizon of 100 ms, because the fleet's commits took that long. In the simulator at 250,000/s with such a lag, only 1% of the point reads and 10% of the range reads missed.

The cause was in the read version proxy. With several log groups, a batch that waits for a slow log is answered by its successor. It had not collected its resolvers' replies by then, so all its reads missed. The replies
are now collected when a batch is answered. With one group no batch overtakes, and the fleet's misses were 5 to 10%.

Simulated, for seeds 1 to 3, by `commit_fan_out_benchmark --resolvers 2 --stall-fraction 0.25 --stall-ms 12 --rate 10000 --warmup-seconds 3 --seconds 5`:

| | Misses (%) | Read-only p50 (ms) | p99 |
|---|---|---|---|
| Before | 47; 47; 46 | 23.3; 21.5; 22.3 | 96; 82; 77 |
| Replies are collected (kept) | 11; 12; 12 | 20.7; 18.9; 20.0 | 92; 80; 74 |
| Also a resolver timeout of twice the confirmation, and at least 20 ms | 5; 6; 5 | 23.8; 20.7; 22.3 | 97; 81; 80 |
| The second row with one resolver, beside the sequencer | 1.4; 1.2; 1.2 | 16.3; 15.1; 16.1 | 82; 66; 85 |
