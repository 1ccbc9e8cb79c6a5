# One write-back table is the version window and the cache

## Problem

The budget is about 15 µs of server CPU for a `tenant-mix` transaction, three replicas included. A
cached RocksDB get costs 4-6 µs and a write with its compaction 7 µs. The mix has about 0.9 point
reads, 0.2 range reads and 0.65 mutations per transaction, and each mutation is applied three times,
so the engine alone would cost about 20 µs. Most operations must not reach it.

## Options

| Option | Verdict |
|---|---|
| A version window, a row cache and a range cache as three structures | Not built. Each write must update or invalidate all three, and each read searches two. |
| A persistent (copy-on-write) tree of versions | Not built. Path copying allocates several nodes for each mutation. |
| One table whose rows carry their revisions and the emptiness of the following gap | Chosen. An overwrite of a cached row is one hash lookup and one allocation. Range caching and range clears are the same field. |

Atomic operations are resolved when they are applied, with parallel engine reads for uncached keys.
Storing operands lazily would avoid that wait, but every read and batch would have to fold them.

## Steps, each measured by itself

Microbenchmarks are `row_table_benchmark`: 1,000,000 rows of 300 bytes, on a 32-core AMD EPYC virtual
machine under other load (load average 20-40), so differences below 20% are noise.

| Step | Before | After |
|---|---|---|
| Huge pages (mimalloc's `large_os_pages`): uniform point read | 1.04 µs | 0.77 µs |
| Same, skewed point read | 0.71 µs | 0.41 µs |
| Same, overwrite with its share of a batch | 2.04 µs | 0.95 µs |
| Prefetch rows, then revisions, then values, 16 at a time (bc7aa75): 12-row range, uniform | 7.0, 5.1 µs | 3.8, 3.5 µs |
| Same, overwrite | 1.06, 0.72 µs | 0.63, 0.69 µs |
| Leaves with truncated prefixes instead of `absl::btree_set` (71d23bf): 12-row range, uniform | 2.9, 3.3 µs | 2.6, 2.9 µs |
| Same, insertion and eviction | 1.9, 2.1 µs | 2.2, 1.9 µs |

The table is bound by cache and TLB misses, not by instructions. The first profile showed that at
once: the top entries were the index searches, and `operator new` reading a cold free list.

**The custom ordered index was mostly a wrong guess.** I expected its directory of about 1 MB to stay
in the CPU cache and the search to halve. In a running node other work evicts it. On an otherwise idle
machine at 400,000 transactions/s, storage cost 10.24, 10.45 and 8.99 µs per commit with the B-tree
(aa49a96) and 9.23, 9.03 and 9.62 µs with the leaves; the ranges overlap. It stays because an entry
takes 16 bytes instead of 32.

## Delaying the engine write

The first version wrote a batch whenever 5% of memory had left the read window. On one team with
1,000,000 keys at 80,000 transactions/s (shared machine, huge pages):

| Version | Rows persisted per mutation, loading included | Engine reads | Storage µs per commit | Engine write and compaction |
|---|---|---|---|---|
| Batch as soon as versions expire, 1 GiB (b6dc845) | 0.78 | 36,302 | 17.7 | 41% |
| Dirty rows for up to 30 s, 2 GiB (b33e568, with the leaves) | 0.50 | 0 | 12.6 | 25% |

The runs lasted 20 s and 35 s. That step bundles four changes, which I did not time separately: the delay, the larger default memory,
marking a newly created range as wholly cached, and caching shard size estimates between batches. The
last was visible by itself: the distributor's polls took 10.8% of the node's CPU before and 0.1% after.

The cost is a longer replay after a restart, up to 35 s of the stream, and as much more log on disk.
The gain depends on a data set that is overwritten within the delay; uniform writes over terabytes
gain nothing, and lose nothing.

Batches also stopped copying rows (b6dc845). The disk job reads keys and values in the table, which
cannot change until the batch is finished. That removed two buffers of a batch's size each.

## The head of a queue

Deleted rows stay in memory for at least the read window, so a scan from the start of a queue would
step over every recent dequeue. Scans therefore record runs of old deletions and jump over them. One
enqueue, head read and dequeue (`cycle_queue`) costs 1.2 µs after 1,000 dequeues, 2.0 µs after 90,000
and 2.0 µs after 10,090,000. The 5,000 measured cycles of the first case run in a table that fits the
CPU cache. Rows that are created and deleted between two batches leave no tombstone in the engine.
