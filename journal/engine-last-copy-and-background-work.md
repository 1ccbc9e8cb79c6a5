# The engine's deletions, verification and background work

## Tables that RocksDB deleted

One flipped bit in an early MANIFEST record of a sole replica turned 60 MB of tables into 1,175 bytes: we truncated the file at that record,
and RocksDB took every later table for a leftover. One failed MANIFEST sync during an ingestion deleted the table that the record named.
Reading RocksDB 7.8.3 showed a third case: `CompactFiles` reports a failed MANIFEST write as `kCompaction`, which does not disable deletions,
and then scans the directory.

| Option | Verdict |
|---|---|
| Call the MANIFEST damaged if valid records follow an invalid one | Rejected. A group of unsynced records can be torn in the same way, and a flip in the last record or a truncation leaves no such sign. |
| Write every MANIFEST twice | Not built. It would repair that file, but tables have nearly all of the bytes, and it does nothing for a failed sync. |
| Move unnamed tables to a quarantine | Rejected. Every kill during a compaction leaves some, so an operator would have to empty it all the time. |
| Queue all deletions, and run them only between the first batch and the first failure | Chosen. The first batch proves that the logs held everything after the opened state. |

My first version queued old MANIFEST files too, and kept only the truncated tail. A copy of the whole file is simpler to restore, and leaves no
older MANIFEST that a damaged `CURRENT` could name. Compaction must also wait for the first batch: on a full disk, its failed outputs would
otherwise accumulate.

The simulator's first check forbade every deletion after a failed MANIFEST sync. That was wrong: RocksDB also syncs records that name no table,
and recovers from those failures. It now tracks the tables of the failed record.

## Verification

`DB::VerifyChecksum` is one call for the whole database, takes index blocks from the block cache, and reads through the page cache. The daily scan
waited 12 to 36 hours after each start, so a node that restarted daily might never scan. Storing the time of the last scan would need a wall clock,
and would keep the burst. A continuous pass needs only a position. Descending file numbers make that one integer, and keep a pass from chasing
the output of compactions.

## Reclamation inside the write

`Engine::write` compacted each cleared range through all levels at the paced rate. After 50 clears of 1 MB in 2.6 GB, nothing persisted for over
60 s and the node became suspect. Now the longest gap between batches in that experiment is 28 s, within the usual 15 to 30 s.

| Option for pending work | Verdict |
|---|---|
| A stored list of cleared ranges | Rejected. It needs rules for when a range is done or given up; the list in memory had 16 attempts. |
| `NeedCompact()` of a properties collector | Rejected. RocksDB stores the mark, but picks among marked files by a memory address, so seeds would not replay. |
| Delete the files that a tombstone covers wholly | Not built. It would be the cheapest, but the deletion of live tables would then rest on our reasoning. |
| Each table records its widest tombstones, and a policy weighs freed against rewritten bytes | Chosen. It has no state. |

## Suspicion

The age of a disk job counted as a stall, less 30 s for batches, and any node with 40 ms was suspect. Now single calls are timed. Comparing with
the fastest teammate, as logs do, would not work: members write their batches in different seconds, and an idle one is no evidence. So the reference
is the slowest teammate's maximum, which decays over 10 s.

## Seeds that were too weak

With the first version of the new faults, two seeded deletion bugs survived six minutes of RocksDB seeds. The fault failed only the first sync of each
kind of file, which for the MANIFEST is the harmless reservation of a file number, and no background job ran before the first batch. After both changes,
seeds 4 and 7 with `--engine rocksdb` find them. Ordinary seed 4 finds compaction on the lane of the batches.

## Evacuation under load

`benchmarks/repair_benchmark.py --scenario evacuation`, on 32 cores that other work kept at a load average of 80 to 170. Where it was sampled (runs 2 and 3),
the storage nodes' event loops waited for a core 30 to 50% of the time, and the clients 50 to 80%. Runs 1 and 2 predate the timing of single I/O calls.

| Run | Commits/s, of 60,000 offered | Suspect nodes | Unavailable samples | Fully replicated after | Slowest transaction |
|---|---|---|---|---|---|
| 1 | 59,985 | 0 | 0 of 563 | 150 s | 6.6 s |
| 2 | 47,724 | 0 | 0 of 545 | 163 s | 73 s |
| 3 | 38,670 | 0 | 0 of 503 | 173 s | 120 s |

**The limit of 2 s is missed in all three.** The latency rose gradually, as the backlog of an open loop does, and not in one stall. Whether the cluster keeps up
with cores of its own is not measured. A fourth run was abandoned when its threads waited three quarters of the time.

Two later runs had a raised CPU priority, but so had other work on the machine. They committed 57,116 and 46,444 a second, with slowest transactions
of 43 and 78 s, no suspect node and no unavailable sample. In a short third run, every server's event loop still waited for a core about as long as it ran.
**So the limit is still missed, and these runs cannot tell whether the product is at fault.**

## A scan after scattered deletes

Reading the first 10 rows right after 5 million scattered single deletes should take under 5 s. My first guess, RocksDB's iterator, was only 29% of a profile.
The event loops had 59%, mostly cache misses on the deletions that were still in memory. The load average differs between the rows, so they overstate the gains.

| Change | First scan | Load average |
|---|---|---|
| None | 7-22 s | 44-170 |
| An engine scan ends after 32,000 deleted entries and its empty part is cached; the merge prefetches rows; a load is cached in one pass | 8.5 s | 92 |
| A load that takes more than one turn halves the next one. Before, its unused part was discarded and nothing was cached. | 4.2 and 3.6 s | 49-85 |

The first scan remains linear in the count of deletions. Not caching the value below a deletion would save another sixth of the CPU time, but a cached range
would then be incomplete at older versions, which the row table's model test forbids.

## 99,000 range clears in one commit

A neighbor's read waits until the whole version is applied: 0.83 s, and up to 6 s with starved cores. Each clear searched five red-black trees along their
rightmost path, the longest one after ascending insertions. With insertion hints the wait was 0.34 s. Clears in random order gain nothing.

Each of the 14 requests of `expensive-requests` then ran for 12 s beside `latency`, at a load average of 47-140. Twelve kept the neighbor under 1 s.
`comparisons-with-large-value` gave 1.03 s and `additions-to-watched-key` 3.1 s, while an evacuation at a higher priority shared the disk and the cores. On a tmpfs both
gave 0.13 s. `tiny-mutations` is closest to the limit, with 0.96 and 0.64 s.

## Large replies

A connection stops reading at 16 MiB of unsent replies, but thousands of reads were admitted by then. 3,000 range reads of one client took a 256 MiB node
to 308 MiB. Refusing them could make a legal transaction fail forever, so they now wait in a queue of their connection. The peak was then 63 MiB.
