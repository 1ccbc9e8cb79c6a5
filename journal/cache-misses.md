# Cache misses on the storage event loop

## Problem

A profile of `tenant-mix` (`perf record -g`, 8 cores, one stateless, three log and three storage nodes) put 49% of the
server CPU on the storage event loops, and 21% in socket calls of all roles. Nearly every hot instruction was a load. The
machine is a virtual one, and a miss on a cold page cost 100-300 ns, probably for the nested page walk.

## Method

Other work shared the machine, and equal runs differed by a factor of 2. So two clusters, one for each version, ran at
the same time on the same cores, each with 1 million keys at 50,000-60,000 transactions/s for 8-10 s. Each row is one such
pair; between equal versions the figure for storage differed by 2% or less. Shares are of all server samples.

## Steps

| Step | Share before | Share after | Storage event loops, µs per transaction |
|---|---|---|---|
| Serve reads in groups of 16, prefetching slot, row, revision and value in stages; with the next row | Point lookups, 7.7% | 2.3% | 12.39 to 10.04 for these four together (7da08f0) |
| Own hash table: the slot's address follows from the hash, so it can be prefetched | Prefetching for mutations, 3.9% | 2.8% | |
| A row points to its leaf, so a scan from an existing key skips the directory | Ordered search, 7.0% | 2.6% | |
| A pool of freed revisions that lists them outside the blocks | `new` and `delete`, 3.8% | 3.7% | |
| Two sorted arrays in place of `absl::btree_map` as the directory (b94ca1c) | 1.9% | 1.0% | 13.70 to 13.26 |
| Look up a group's tenants in one short loop; with the next row | 2.6% | Under 1.6% | 12.56 to 11.95 for these two together (e10c7a9) |
| `operator new` prefetches the next free block | Storage 1.8%, stateless 1.3% | Each under 1% | Clients too: 21.1 to 20.4 |

- **The pool was a wrong guess, and is removed** (e10c7a9 has it last). The time moved from the allocator into the pool's
  prefetches. With and without it, storage cost 11.17 and 11.22 µs, then 11.20 and 11.13 µs, and 13.64 and 13.21 µs under
  `read-modify-write`.
- **The B-tree had five entries in a node**, because Abseil sizes nodes at 256 bytes. A search touched seven or eight pages.
- **The old hash table read every row when it grew**, and all its 256 partitions grew at about the same size. Slots now
  hold the hash, and the partitions have different load limits. I did not measure that pause by itself.
- **One instruction was 6% of all samples**, clients included: mimalloc's load of the link in the block that it is about to
  return. It looked like allocation cost until I counted samples by address.
- Prefetching three stages deep still leaves about 300 ns for a mutation, which touches four pages. I had expected the
  misses of 16 rows to overlap almost entirely.

## Tried and dropped

| Attempt | Result |
|---|---|
| A decommit delay of 5 s in mimalloc, against page faults in logs | Log event loops 5.42 to 5.24 µs; within the noise. |
| Huge pages for log and stateless nodes | 5.37 to 5.10 and 5.57 to 5.22 µs in one pair, 6.19 to 6.32 and 6.63 to 6.74 in another. |

Not tried: removing two of the log's five copies of a payload (2.4% of the samples in all), and XXH3 with AVX2 (2.7% in
all, much of it the first touch of received bytes).
