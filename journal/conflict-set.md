# The resolver's conflict set

## Problem

One resolver must check 2 million transactions/s, so it has 500 ns for each. The read window holds 5 s
of writes, 10 million at that rate. Nearly all ranges are single keys, but a range read must see
single-key writes in key order.

## Options

| Option | Assessment |
|---|---|
| One ordered structure with a maximum version per node | Not built. Each write pays a descent through 10 million keys, several cache misses, although almost no read needs the order. |
| A hash table of keys beside a B-tree | Not built. Writes still pay for the tree. Without per-node maxima, a read of a queue's head visits every item cleared in the last 5 s. |
| Per-tenant history in version order, ordered lazily | Built. Read versions are milliseconds old, so a read concerns only the last few writes of its tenant. |

The history alone is linear for an old read version. Sorted summaries of aligned blocks (32, 256, 2,048
and 16,384 writes), built on first use, make it logarithmic. A direct-mapped table of key hashes answers
single-key reads. It needs no expiry, because each slot keeps the newest version that it has evicted.

## Measurements

`build/bin/resolver_benchmark` (target `resolver_benchmark`), one core of an AMD EPYC under other load.
Each transaction reads and writes one key; 4,000 skewed tenants; read versions 2 ms old. Single runs.

| Step | No range reads | 15% range reads |
|---|---|---|
| First version; the benchmark also re-encoded each batch, about 15% of its profile | 1.82 M/s | 1.45 M/s |
| 24-byte history entries instead of 40; newest version kept inline; no re-encoding | 2.03-2.31 M/s | 1.68-2.12 M/s |
| Prefetch of the slot and the history's end, 16 transactions ahead | 3.40 M/s | 2.56 M/s |

The profile was cache misses throughout: the slot load alone was 20% before prefetching.

In the first version, a transaction with 1,000 range reads and writes took 4.3 ms, and one with 10,000
took 69 ms: 16 times the time for 10 times the size. The weak case is old read versions at the full
rate: with all of them 100 ms old, the table is overwritten between read and commit, every read goes to
the summaries, and the rate was 0.21 M/s.
