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

## Replacing the summaries with trees

The summaries were not logarithmic. Their largest block was fixed, so a query was linear in the backlog, and the first query
at an old version sorted the whole backlog in one turn. Eight clients with 500,000 conflict ranges each ended the generation
that way. The history had no memory limit either.

| Option | Assessment |
|---|---|
| Larger blocks, merged incrementally | Not built. An estimated 40 binary searches for each read. |
| Keep only a covering range for all old writes | Not built. A busy tenant's long transactions would abort without a conflict. It remains as the response to a full memory budget. |
| A bounded list, and B-trees with the last version in each node for what overflows | Built, with two list lengths. |

`resolver_benchmark` with 15% range reads, in transactions for each CPU second, at a load average of 90 to 130 on 32 cores.
Where there are three figures, the runs of both versions were concurrent.

| Case | Summaries | List of 8,192 | List of 65,536 |
|---|---|---|---|
| 250,000 writes/s, read versions 2 ms old | 1.94, 2.21, 2.60 M | Not measured | 1.22, 1.28, 1.32 M |
| 2 million writes/s, 2 ms old | 1.54, 1.75, 1.88 M | 0.45 M | 0.54, 0.63, 0.63 M |
| 2 million writes/s, 100 ms old | 0.09, 0.09, 0.11 M | 0.21 M | 0.14, 0.15, 0.19 M |
| 10,000 range reads and writes in each | 5.3, 6.0, 6.7 | 17 | 12, 13, 15 |

The bound has a price: the common case is slower, and one resolver no longer checks 2 million transactions/s. The guess that
a tree insertion costs 0.5 µs was wrong; with the short list, the descent was 43% of the profile. Storing key prefixes in the
nodes should reduce its cache misses, and has not been tried.

Prefetching all keys of a node before its binary search gave 0.79, 0.95 and 0.99 M in the first case, against 0.68, 0.70 and 0.93 M
in concurrent runs at a load average of 150. That is within the noise, and was not kept.

The list was later [halved to 32,768](bugs-commit.md#one-transaction-moved-a-full-list-of-writes), whose throughput was not measured.

## A cheaper tree for single keys

A tenant above 6,500 writes/s overflowed its list, so each of its writes paid for two spans in the tree of ranges.

| Option | Assessment |
|---|---|
| Sorted runs of sealed writes | Not built. The cheapest writes, but a query searches hundreds of runs unless they are merged. |
| A B-tree whose leaves are unsorted lists in version order | Built. A write compares only separators, and a full leaf splits at a sampled median. |
| The list as blocks of that same format, scanned with one integer comparison of prefixes | Built. An append touches one buffer, and nothing is shifted or doubled. |

`resolver_benchmark` with 15% range reads, in millions of transactions for each CPU second. The machine had a load average of 70 to 90, which
about halves the figures. The first pair of columns ran concurrently, and so did the last three.

| Case | Before | New tree alone | 690f78b | Before | With blocks, two prefetch stages and 4 times the slots |
|---|---|---|---|---|---|
| 250,000 writes/s, 2 ms old | 0.80 | 1.22 | | 0.61 | 1.98 |
| 2 million writes/s, 2 ms old | 0.45 | 0.59 | 1.46 | 0.59 | 1.56 |
| The same in one tenant | 0.22 | 0.43 | 0.71 | 0.21 | 0.37 |
| 2 million writes/s, 100 ms old | 0.15 | 0.20 | 0.08 | 0.16 | 0.20 |

I had expected the tree alone to restore the common case. But its profile was then cache misses on the tenants' entries, and the growth of
their vectors. One tenant with all the writes remains slower than with the unbounded summaries.

In a real process, first reads were 23% of the CPU time, more than twice the conflict checks. A first read of one key now needs only the slot
and a 32-byte entry of its tenant, unless the tenant cleared a range in the last 100 ms.

On an idle machine, three runs of the final code checked 3.08-3.29 million/s at 250,000 writes/s, 1.86-2.17 million/s at 2 million, and
0.70-0.82 million/s with read versions 100 ms old.
