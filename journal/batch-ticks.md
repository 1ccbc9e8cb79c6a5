# Batches on common ticks

## Problem

In the disk mix the three logs took 25 µs for each transaction at 20,000/s and 15 µs at 30,000/s, against 6 µs in a closed loop. Their profile is flat, and their time follows their context switches:
11,000 and 9,000 a second, at about 48 µs each.

| Event at one log | Context switches |
|---|---|
| An append wakes the event loop | 1 |
| That wakes the writing thread | 1 |
| The thread waits for the data, the inode and the cache flush | 3 |
| Its completion wakes the event loop | 1 |
| A read version's confirmation | 1 |

The intervals followed the commit rate up to 40,000/s, so at 5,000 to 10,000 commits/s batches followed each other as fast as the logs answered. The two proxies ran on independent timers.

## Options

| Option | Assessment |
|---|---|
| Lower full rates | It cannot tell 48 light clients from 8 threads in a closed loop. By calculation, an eighth of the rate would slow those from 8,000 to 3,650 commits/s. An earlier try also [gained nothing](where-the-time-goes.md). |
| **Ticks that follow the time between one connection's requests** | Chosen. A closed loop returns within its own latency, so its tick is shorter than that. Common ticks also put an append and a confirmation into one packet. |
| The reply to an append confirms read versions | Not built. It saves only the confirmation's reply beyond common ticks, and each read version would wait for a sync. |
| `RWF_DSYNC` instead of `fdatasync`; blocks that were written before | 400 direct writes of 16 KiB on a loaded machine took 298 µs of CPU and 2.9 waits each after `fallocate`, 290 µs and 2.6 as overwrites, and 306 µs and 2.8 with `RWF_DSYNC`. This ext4 has no journal, which is probably why each sync writes the inode. |
| The event loop submits the write with `io_submit` | Not built. A kernel thread would make the same waits, so most of the saving would only leave the process's account. |
| A shorter time slice for the logs' threads than for storage | Beside a spinning thread, a waking one ran after a median of 26 to 33 µs with any pair of slices from 100 to 1,000 µs. The p99 was noise of the loaded machine. |
| Pause the streams at a lower rate of records | Not built. A fifth of the mix's reads need a fresh version, which keeps the window open. |

Polling for hot keys is no cause: it needs conflicts for a fifth of the commits.

## Results

`disk_mix.py`'s measurement at 30,000/s on an idle machine, for 8 s after a warm-up of 8 s, alternately. The first two rows are the client's pacing of read version requests, on an early state of which the ticks were built.
So the gain is not measured against the exact parent.

| | For each server core | Logs (µs) | Stateless node (µs) | Read-only p99 (ms) | Writing p99 (ms) |
|---|---|---|---|---|---|
| Paced clients | 8,362; 8,405; 8,171 | 17-18 | 27-28 | 14; 16; 16 | 20; 24; 24 |
| Also shared replies to reads | 8,329; 8,559; 8,896 | 17-18 | 27-28 | 19; 12; 13 | 33; 18; 19 |
| Also ticks | 8,799; 8,978; 8,729 | 14 | 27-28 | 13; 13; 15 | 21; 20; 30 |

## Cost

Fewer than eight connections, serial commits and contended keys never wait for a tick. **Closed loops of many processes do**, and so does one beside many light clients, because the tick follows the mean connection.
Simulated commits/s and appends/s to each log, from the loads of `BatchTicks.*` with seed 1. Each transaction reads and rewrites a random key.

| Load | Commits without, with ticks | Appends without, with ticks |
|---|---|---|
| 48 processes at 100/s | 4,837; 4,845 | 1,478; 338 |
| One closed loop beside them | 409; 334 | 1,476; 338 |
| 1 process in a closed loop | 528; 528 | 528; 528 |
| 8 such processes | 3,285; 3,285 | 1,469; 1,469 |
| 16 | 6,484; 5,566 | 1,476; 1,338 |
| 32 | 12,149; 11,750 | 1,104; 1,087 |
| 64 | 20,910; 20,085 | 655; 651 |

A lone client and a hot key were not timed on real processes, because the development machine was overloaded.

## What remains

A later profile at 30,000/s on the idle machine had 992 syncs and 7,668 context switches a second in the three logs, which used 0.45 cores. A quarter of that was the switches themselves, a quarter `pwrite` and `fdatasync`,
9% sends and 7% copies. Six switches for each sync and one for each separate confirmation explain 7,000 of them. With one wait for a durable write and no writing thread, three for each sync would remain, so the logs are at about twice the limit of this batch rate.
Only longer ticks would lower that rate, and the writing p99 has no time left for them.

The logs do not set that p99. In a traced run at 30,000/s, a write with its sync took 0.7 ms at the median and 3 ms at p99. Storage's slow event-loop turns took up to 11 ms, and its slowest loads coincided with the engine's batches.
At 40,000/s the p99 of a log's write was 4 ms, and that of a load 43 ms.

The stateless node made 17,300 sends and 17,900 receives a second, nearly all for single clients. They took 53% of its time, and no function of the commit path had over 3%.
