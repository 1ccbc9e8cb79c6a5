# Full disks at any write rate

`tests/cluster/test_full_disk.py` failed on a 32-core machine: the load filled the 3 GB tmpfs of seven nodes, and they exited on `ENOSPC`.
The refusal of growth needed a space sample (500 ms), a heartbeat and a controller tick (250 ms). The load takes about 1.3 GB of that
disk in a second, and the reserve is 300 MB.

## Stopping growth

| Option | Verdict |
|---|---|
| Sample more often | It moves the rate at which the race is lost, and costs idle CPU. Not built. |
| Rate limits from the free space | They are for each tenant and begin after the first report, so they bound no burst. Not built. |
| The log's verdict travels with durable versions and grants | Chosen. The overshoot is the bytes in flight. Without it, `FullDisk.FastWritesWaitForTrimmingInsteadOfFillingTheLogs` fails. |

The flags flapped because most of the space that a fast load uses is temporary: three log copies, then compaction output. A log's shortage is
therefore a retryable pause, and a team's fullness counts the logs' bytes as free.

Traces of the test's load, on a busy 32-core machine, one run each. "Changes" counts how often the team became full.

| Version | Setup | Least free MB | Changes | Free MB at the end |
|---|---|---|---|---|
| Pause, log bytes counted, hysteresis of one compaction | All nodes, 256 MiB | 364 | 2 | 780 |
| | All nodes, 2 GiB | 151 | 2 | 1,051 |
| | Storage only, 256 MiB | 302 | 1 | 997 |
| Hysteresis of all compactions, and the last second's writes counted | All nodes, 256 MiB | 228 | 1 | 958 |
| | All nodes, 2 GiB | 274 | 1 | 1,406 |
| | Storage only, 256 MiB | 784 | 1 | 1,302 |

My first guess, that log bytes were the only cause of the flapping, was wrong: three compactions at once lower the free space by more than one
compaction's allowance. Crediting their output would be exact only if it were sampled together with the free space, and a stale credit would delay a needed
refusal. The large hysteresis is safe instead, and expires after 5 minutes. Its cost is that a small shared disk can end with a third or more unused.

Compactions may use half of the reserve, so they can still set the log's flag for a moment: for 0.5 s in one of the last three traces, as the team became full.

## No free bytes

| Option | Verdict |
|---|---|
| Two-slot files for small records | They change the format, and help neither new logs nor RocksDB's opening, which a recovery and a restart need. Not built. |
| Blocking in the disk thread until space returns | It blocks the deletions in the same lane, and the simulator cannot run it. Not built. |
| A ballast file, and repeating the whole job from the event loop | Chosen: one mechanism for every file. |

An idle log writes 20 KB a second, and trimming frees only finished segments. So segments end after 1 MiB during a shortage; a simulated
hour without free bytes then blocks no write.

Real processes on 1.5 GB of ext4 and of tmpfs, under a checked load: after one fill, reads and clears worked and growth got `disk_full`. A loop that
took each freed byte for 25 s emptied the ballast of six and of three of the seven nodes. No node exited, growth resumed about a second after the filler was
deleted, and the checks and `verify` were clean.

## The seeded row hash

`compute_checksum` takes 2.8, 3.9, 9.5 and 57 ns for 16, 32, 100 and 1,000 bytes with seed 0, and 2.9, 3.8, 9.2 and 57 ns with another seed
(best of 30 loops).

## Stability

`test_full_disk.py`, unchanged, passed all of 25 runs: 9 with three at once on 4 busy cores, 6 on 2 cores, 6 unpinned on a busy 32-core machine, and 4 on an
idle one. `test_exhausted_disk.py` was part of the first 21, and passed them.
