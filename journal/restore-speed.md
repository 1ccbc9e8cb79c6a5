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
