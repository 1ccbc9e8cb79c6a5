# The speed of a restore

## Problem

A restore wrote 37 MB/s on the fleet, where a bulk load writes 350 to 420 MB/s. At that rate, 40 TB take 12 days.

| Limit | Arithmetic | Change |
|---|---|---|
| 8 MiB in flight | 8 MiB / 0.2 s = 42 MB/s | A window of 8 to 128 MiB (`WriteWindow`). The two reads of a transaction run at once. |
| One team owns a new tenant | A node holds 5 s of writes in memory, so one with 448 MiB takes about 50 MB/s. | The command splits a large tenant by the sizes of its pages, and the distributor moves the empty shards. |
| A burst of large commits chose one proxy | 4 MiB / 0.15 s = 28 MB/s for each proxy | A large commit counts toward the next choice when it reserves its memory. |
| Four objects ahead, with four reads in sequence; none ahead for mutations | 32 MiB / 0.3 s | Eight objects ahead, with two reads, for mutations too. Manifests are read in a sliding window. |
| Checksums, decryption and decompression on the event loop | | They run on the worker threads. |

A faster restore could outrun the running backup, whose window would then end. So the command polls the backup's position, and pauses (`BackupBacklog`).

## Measured in the simulator

**Simulated**, one run each, with `restore_benchmark`: 24 teams of one node with 256 MiB, 16 commit proxies, five log groups, 8 to 16 ms each way, 442 MB/s for each machine, and a store of 20 to 60 ms and
30 MB/s for each request. No process spends CPU time on rows. A restore's time includes its plan and the recovery that raises the version. Every restore has the new reads and the new choice of proxies, whose gains were not measured alone.

| Rows | Run | Seconds | MB/s |
|---|---|---|---|
| 4 GB in one tenant | Bulk load, in random order | 47.1 | 85 |
| | Restore with at most 8 MiB in flight, without the split | 104.6 | 38 |
| | The split alone | 105.1 | 38 |
| | The window alone | 71.6 | 56 |
| | Both | 26.4 | 152 |
| | Both, beside a running backup, which kept its window | 31.8 | 126 |
| 2 GB in 4,000 tenants | Bulk load | 4.9 | 410 |
| | Restore with at most 8 MiB in flight | 50.9 | 39 |
| | Restore | 11.4 | 175 |

The window and the split need each other. In the run with a backup, the first 14 s wrote 53 MB/s, because the first team takes all writes until the moves end. The next 6 s wrote 336 MB/s, and then the restore waited for the backup.

## Measured on one machine

The start of this work (357cd744) alternated with this change, in seconds. Seven nodes with one replica, their data in memory, and the command shared four cores of a machine whose load average rose from 20 to 75.
The loads ran afterwards at a load average of 78 to 97, so they flatter the restores.

| Rows | Before | After | `bench --load-only` |
|---|---|---|---|
| 657 MB in one tenant | 7.9; 6.9; 9.4 | 7.8; 6.7; 8.1 | 8.7; 9.3 |
| 671 MB in 4,000 tenants | 7.1; 10.7; 14.6 | 7.8; 7.9; 8.3 | 19.5; 18.8 |
| 218 MB of 32-byte values | 5.9; 5.4; 7.0 | 7.4; 5.7; 6.7 | 10.3; 9.8 |
| 657 MB as mutations | 10.4; 9.5; 13.1 | 10.2; 9.6; 10.8 | |

**No gain is measurable there,** because the four cores are the limit. The command's peak memory rose from 121-213 MB to 238-445 MB. Its CPU time is 3 to 4 s for the pages and 6 s for the mutations, as before or up to 15% more.
This kernel has no `netem`, so no real process ran with added latency.

## Wrong guesses

- The window first shrank above twice the shortest latency plus 150 ms. With commits of 25 to 200 ms it stayed at its minimum, in a simulated cluster that also recovered repeatedly. Retries are now the main signal, and the delay is 600 ms.
- The benchmark first made commits slow by syncs of up to 100 ms. The controller then replaced the slow logs every few seconds. It now has a slow network.
- With the usual 32 moves for each team, the spread of 64 shards took two rounds and 16 s. They now start together.
- Expected sizes in the planner's weights were rejected on paper. A new distributor would forget them, and the lightest team would get all shards.

## What stands in the way

- **The command's CPU and network.** By the CPU times above, one core of this machine passes about 190 MB/s of pages and 110 MB/s of mutations, without TLS. Only the reads and the decoding use other cores.
  A row is copied about five times on the event loop, and `memmove` and page faults lead the profile. At 190 MB/s, 40 TB take 2.4 days. Less needs several commands, or ingestion by the storage nodes.
- **The first 8 to 14 s** of a large tenant run at one team's rate. An empty range could change its owner without a move, which storage does not support.
- A clone, and a tenant that is newer than the snapshot pass, have no page sizes, and so are not split in advance.
- Each 64 MiB of mutations wait for all earlier commits.

## The tail of a snapshot pass

It was not changed. Each object is now a task of its own, for the worker that is expected to end it first. A range within one shard is still not split, so the tail is about one shard at one task's rate, or up to 50 s by arithmetic.
On the idle fleet, one pass of 149 GB had copied half after 114 s, 90% after 195 s, 97% after 207 s, and all after 220 s.

## An open lead

In that run, one `backup status` just after a recovery listed no window, with a lag of 0.04 s and no error. A new manager reports that until it has read the store, so the status cannot be told from that of a backup without a window. It is not fixed, and has no test.
