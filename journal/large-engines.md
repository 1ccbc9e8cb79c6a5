# Large engines: stalls, repair, full disks and memory

All figures are from 32-core virtual machines with one virtio disk (ext4, mounted with `discard`) for all nodes.

## The stall

With 14 GB on each of three nodes, `tenant-mix` stalled for 12-14 s. Sampling the files and I/O of a scaled-down cluster
(2.8 GB, `--memory 400MiB`) showed three defects:

| Defect | Evidence | Change |
|---|---|---|
| Up to 48 batches, the engine had one level below level 0, so each compaction rewrote the whole database. The trigger's cost model counted entries, so 100 KB values looked cheap. | A directory went from 2.8 to 5.2 GB and back every 10 s, under 5,000 writes a second. | A base level of 4 batches, files of a quarter of a batch, and bytes in the cost. |
| When reads began, the trigger fell from 16 to 3. That counted as backlog, and lifted the rate limit. | Each node wrote up to 510 MB/s, against a limit of 100. | The rate follows the incoming rate; only files above 16 are backlog. |
| Deleting tables discards their blocks at once. | A script that syncs 4 KiB each millisecond waited up to 73 ms while 1 GB was unlinked, and 4-11 ms while it was truncated in steps. | Truncation in steps of 2 MiB. |

**The stall remained.** I changed several things between the rounds of `benchmarks/repair_benchmark.py`, so their single
gains are not known. Each round has its own machine, and loads in its first run.

| Round | Rebuild, MB/s | Writing p99 alone, ms | With the rebuild, ms |
|---|---|---|---|
| Small base level, compaction from 100 MiB/s, copy at 400 MiB/s, 14 GB | Timed out; 305; 306 | 19,137; 76; 7.3 | None; 6.4; 70 |
| Compaction from 48 MiB/s by the incoming rate, copy at 256 MiB/s, 12 GB | 196; 215; 238 | 3,113; 7,471; 120 | 311; 182; 12 |
| Deletion pauses for 6 times each step, paced removal of the checkpoint, copy at 300 MiB/s | 176; 259; 254 | 13,632; 11.3; 7.9 | 150; 36; 86 |

In the last two rounds the benchmark sampled the device. Each stall of seconds coincided with a mean write latency of 3-50 ms
in place of 0.3 ms, at a throughput of only 280-660 MB/s. Two guesses were wrong:

- **A fixed bandwidth limit near 1.1 GB/s.** The slow periods began at half of that.
- **Discards.** The longest slow period had 8-85 MB/s of them, and 1,232 MB/s later left the p99 at 7-15 ms.

The slow periods followed tens of seconds of writing at 450 MB/s or more, so my explanation is that the host throttles
sustained writes. That is not proven: on another machine a script wrote 500 MB/s for 34 s without the effect. A disk that is
slow under the logs limits commits, and an open loop then reports its backlog as latency, for reads too.

What remains to try is feedback: lower the rates of compaction and of the copy while their own writes are slow. Fixed rates
cannot fit a disk whose capacity changes.

The longer deletion pauses have a cost: a compaction thread deletes its own input, so directories reached 16.7 GB for 12 GB.

## The copy's own writes are not the cause

A script wrote 64 KiB durably from three processes, beside a copy at up to 300 MiB/s, for 4 s; six runs on an idle machine.

| The copy | p99 of the durable writes, ms |
|---|---|
| None | 0.5-0.7 |
| Syncs each 4 MiB, as the receiver does | 1.6-1.9 |
| Syncs each MiB | 0.9-1.1 |
| `sync_file_range` for each chunk | 0.6-1.1 |
| `O_DIRECT` | 0.6-0.8 |

So the method is worth about 1 ms, against a rise of tens of milliseconds, and I left it. In one more run of the benchmark (5cb5fc1), each of the first 23 s of
the rebuild had a writing p99 of 7-10 ms, as without it. Then the device's mean write took 4-6 ms in place of 0.3 ms for 15 s, at a lower
throughput. Reads stalled in some of those seconds too, and the host reported that the virtual CPUs waited for 15 s in that run. That supports
throttling by the host, but does not prove it. Feedback would have to slow the copy below the 204 MB/s that it reached.

## Full disks

| Option | Verdict |
|---|---|
| A larger fixed reserve | It would refuse growth on small disks, and still not cover a compaction of the whole engine. |
| The sum of all nodes' compaction space | About 38 GB for six large nodes on one disk. Compactions can take turns, so the largest counts. |
| Blocking a compaction until space appears | Nodes on one disk would wait for each other while they hold their outputs. |
| Failing the table file, clearing RocksDB's error, and repeating | Chosen. A table file that the MANIFEST does not name has no effect. A failed MANIFEST write still ends the process. |

`tests/cluster/test_full_disk.py` loads 6 GB as fast as possible into a 3 GB tmpfs that seven nodes share. No node ends.

Seed 50 hung with my first version of the simulated environment: after a failed compaction it ran no further job, and closing
the database waited for a queued file deletion.

## Memory

Peak resident MiB of a storage node with `--memory 256MiB`, after each of six workloads in a row; single runs:

| Configuration | `tenant-mix` | `large-values` | `large-transactions` and later | Row table at the end of the first |
|---|---|---|---|---|
| mimalloc's `large_os_pages`; limits halve from 90% to 100% | 278 | 397 | 460 | 102 |
| Without `large_os_pages` | 255 | 347 | 347 | 106 |
| Pages returned at once from 86%; 64 MiB set aside; limits fall to an eighth; sampled each 20 ms | 228 | 245 | 273 | 154 |

With `large_os_pages`, the resident size hardly fell when memory was freed. The feedback then halved the cache for good, and
gained nothing. An arena with our own `MADV_HUGEPAGE` keeps huge pages and can still return them. In a test program a release
delay of 10 ms returned 10% of the freed memory, and a delay of 0 returned 95%.

The cost: near the limit, releases split the huge pages (730 MiB of them became 14 MiB after a change of value sizes).

## Data larger than memory

A profile with 1.3 GB and 300 MiB has no dominant entry: RocksDB's gets 21%, its scans 12%, compaction 17%, eviction 6%. I added
prefetching to eviction, and gave indexes and filters 90% of the block cache; neither was measured alone. Dropping the last
level's filters would save up to 6%, but each read of an absent key would then load a block, so I kept them.

## Size estimates

They still trail by up to 35 s under continuous writes. Forcing a batch for each request is simple, but a client that polls
would then shrink every batch.

## A full-disk test that could begin on a disk with room

`test_full_disk_refuses_only_growth_and_a_clear_ends_it` once found growth accepted right after its load had stalled for 10 s. In six
traced runs the team's full flag ended for a moment 6.3 to 8.6 s after it was set, and the load then filled the disk again. If that
moment falls after the load's timeout, nothing refills it; the failing run itself was not traced. The fixture now requires 20 s of
refusal. The assertions are unchanged.

In one of six runs of the new fixture, three at a time on a busy machine, the load filled the 3 GB tmpfs completely, and nodes
exited on ENOSPC, one while writing its coordinator file. The reserve there is 300 MB, which such a load can probably write before the
refusal arrives. That is a fault of the product, so the test still checks for it. `full-disks.md` continues this.
