# A cache of single values, and the limits of caching

## Problem

In the disk mix (`tenant-mix`, 5 million keys, `--memory 256MiB`), the goals are 60% cache hits and 0.45 engine reads for each transaction. [The row table](row-cache.md) reached 0.72.
At the peak, missed gets and missed scans each took about 22% of a storage node's CPU. A missed scan costs about 3.5 missed gets.

A node at 35,000 transactions/s has a row table of about 97 MiB. The read window and the unpersisted batch take 45 to 70 MiB of it, so about 30 MiB are left for caching.
The native engine left no more room than RocksDB did.

## The goal is out of reach at this size

Uniform rewrites and queues miss about 0.25 times for each transaction, at any size. The other reads follow a Zipf distribution within a Zipf distribution, so hits grow with the logarithm of the size:

| The team holds the most popular | 100,000 keys | 300,000 | 600,000 | 900,000 |
|---|---|---|---|---|
| Hits of the popular gets (computed) | 59% | 71% | 79% | 84% |

A model drove the real `RowTable` with one member's share of the mix; it omits the reads of queues, 0.07 for each transaction. With unlimited memory it still missed 0.37 times for each transaction, between the
1.5 and 3 millionth. So 0.45 needs a cache that evicts nothing. I had believed the earlier estimate of 170 MB.

## Design

`ValueCache` stores the results of missed gets in a log of segments outside the heap. It can unmap them at once, so it may use a part of the memory that is kept free for large commits.

| Question | Choice | Rejected |
|---|---|---|
| Memory | What the process leaves unused, 16 to 27 MiB in this mix | A share of the row table's limit. The heap does not shrink with the table: after an eviction of half the rows, 149 of 153 MiB stayed committed. |
| Division between the two caches | By a hash of the key | Promotion between tiers, which would insert and evict a row for each popular key |
| Range clears | A bounded map of ranges with epochs | One epoch for each tenant, which a queue's clears would raise all the time; stamps by hashed prefix, which collide at high rates |
| Scans | Stay in the row table | A write would need an ordered search of this cache too |

Simulated misses for each transaction, between the 3.5 and 7 millionth. The cost counts a scan as 3.5 gets.

| Variant | Gets | Scans | Cost |
|---|---|---|---|
| The row table alone | 0.492 | 0.125 | 0.931 |
| A value cache of 22 MiB for 60% of the keys; for 85% | 0.432; 0.446 | 0.120; 0.114 | 0.851; 0.846 |
| At 85%, an admitted range starts with one use, and scans count up to 7 | 0.457 | 0.103 | 0.817 |
| That with rarer aging; and with loads of at least 20 rows | 0.456; 0.458 | 0.103; 0.100 | 0.815; 0.808 |

The first use of an admitted range gave most of the third row's gain, so only that is kept. Routing scans by a shorter prefix gained 1 to 3% in the model, and is not built.

The three members of one team ran one version each, on four cores of a loaded machine, with clients that never left a key's replica. This is one run of 25 s after 30 s. Equal versions differed by up to 5% in CPU time.

| Member | Engine reads for each read | Event loop, µs for each transaction |
|---|---|---|
| Before | 0.609 | 14.7 |
| With the value cache | 0.583 | 14.6 |
| Also without a race of two tasks for each timeout | 0.584 | 14.1 |

With commits of 9.5 MB beside the mix, five members with the cache peaked at 231 to 246 MiB, and one without it at 247 MiB.

## The disk mix

An idle 32-core machine, three alternating runs of 15 s after 10 s of warm-up. The second column has the three changes above, and the larger shares for popular tenants that are described below.

| | Before (31d8b0a8) | After (83028ac4) |
|---|---|---|
| Closed loop: transactions/s for each server core | 8,721; 8,388; 8,035 | 9,352; 9,829; 10,644 |
| Storage CPU for each transaction (µs) | 84; 87; 91 | 77; 74; 69 |
| Stateless CPU, unchanged code (µs) | 20.6; 21.5; 22.5 | 20.1; 18.5; 17.1 |
| Bytes read from the disk for each transaction | 8,494; 7,371; 7,499 | 6,663; 6,962; 6,807 |
| Read-only p99 (ms) | 487; 463; 500 | 414; 365; 328 |
| Resident size of storage (MiB) | 200; 208; 210 | 221; 217; 216 |
| At 30,000/s: read-only p99 (ms) | 446; 410; 1,114 | 53; 13; 35 |
| At 30,000/s: writing p99 (ms) | 557; 512; 1,130 | 78; 20.2; 49 |
| At 30,000/s: transactions/s for each server core | 7,710; 7,903; 7,162 | 7,842; 7,973; 7,783 |

The median rate for each core rose by 17%. The stateless role became 14% cheaper too, from larger batches or from the host's varying speed, so the changes themselves may account for much less;
the comparison within one team suggests about 5% of storage's CPU. **The goals are missed:** about 16,000/s for each core, and 30,000/s with both p99 at most 20 ms.

**Shares of popular tenants.** A tenant had a fixed budget for each turn, and one disk read for each rotation. On a busy node a turn has hundreds of tenants, so the most popular one, with 11% of the traffic,
could not keep up. Its budget now grows with the turn, and a rotation grants it up to 16 reads. This was not timed alone. I expected it to remove the tail of the closed loop, and it did not. My inference is
that fair queues put the whole backlog of a closed loop on the most popular tenants, whatever their share. [A later change](disk-mix-profile.md#the-tail-was-the-fair-queue) confirmed that.

## Failed tries

| Try | Result |
|---|---|
| Huge pages for the whole heap | 7 to 11% less storage CPU in one run, but 85 MiB more resident memory |
| `MADV_COLLAPSE` of each wholly resident 2 MiB of the heap | It covered 55 MiB, with no gain beyond the noise. Collapsing partly resident ones would undo the allocator's releases. |
| A pinned arena of huge pages for the event loop's heap | mimalloc 2.0.9 did not use it for that thread; the cause is unknown |
| Clients that never leave a key's replica | They leave it for 9% of the reads at the peak. Without that, engine reads fell by about 2%. |

## Open

- Not tried: profile-guided builds, a TLS record layer of our own (OpenSSL takes 5 to 10% of storage), and more than 64 concurrent loads.
- The read window is the largest user of the memory, at about 520 bytes for a change of 330.
- On a large node, written rows that nobody reads fill the row table in time, and the value cache then has little. The table should yield to it before it first grows.
- No seed in 300 made the cache shrink; only unit tests do.
