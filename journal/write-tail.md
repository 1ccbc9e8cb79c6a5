# The write tail, the idle cost and the highest rate

## Problem

The headline is the highest rate with p99 <= 20 ms, and throughput per core grows with the rate, so the tail decided it.

## Method

A temporary patch printed each event-loop turn and each log write above 5 ms, with the turn's CPU time. Wall time far
above CPU time means preemption. The runs are `tenant-mix` for 25-35 s on 8 cores of an otherwise idle 32-core virtual
machine, with one stateless, three log and three storage nodes and four client processes. On the shared development
machine every figure was 1.6-2 times worse, and other programs stalled log syncs for up to 166 ms.

## What stalled

| Stall | Evidence | Change |
|---|---|---|
| Log writes of 18-39 ms, near 6 s and 32 s | 11-35 writes above 5 ms in a run, at the times of the first trims | A log kept 16 trimmed segments and deleted the rest at once, and the file system discards synchronously. It now keeps up to 128 for 60 s (2fe57a8). Table deletion was paced at the same time, so I cannot divide the gain: 1-3 such writes remain, of at most 13 ms. |
| Clients and event loops wait behind engine threads | Turns with half of their wall time on the CPU, while batches are written | A 200 µs time slice for the server, and nice +5 for engine threads (37ba69f). |
| Storage turns of 6-17 ms, all CPU | 380 in the first run on a new virtual machine, none in the second | None. They are probably huge-page faults on memory that the host has not yet backed. |

The scheduler hints alone, alternating at 220,000/s:

| | Per server core | Read-only p99 (ms) | Writing p99 (ms) |
|---|---|---|---|
| Without | 78,606; 78,522 | 10.0; 7.1 | 18.2; 13.6 |
| With | 81,377; 83,678 | 7.4; 7.3 | 13.6; 13.3 |

That is a small gain from few runs. With the kernel's autogrouping, a nice value ranks threads only within their node.

## Longer batch intervals: not adopted

| Rate | Maximum intervals (commit, read version) | Per server core | Writing p50, p99 (ms) |
|---|---|---|---|
| 200,000/s | 3 ms, 1.5 ms | 69,984; 74,240 | 7.0, 16.4; 6.8, 13.1 |
| 200,000/s | 4.5 ms, 2.5 ms | 86,804 | 10.5, 18.4 |
| 220,000/s | 3 ms, 1.5 ms | 82,546 | 8.6, 43.0 |
| 220,000/s | 3.5 ms, 2 ms | 87,252 | 9.1, 44.5 |

These predate the two changes above, and the two commits differ between the rates. Longer intervals buy 6-20% per core, but
spend most of the margin below 20 ms, and a fleet pays for them twice over. The defaults stay.

## Idle nodes

An idle node's cost is its wake-ups, at about 100 µs each with cold caches. A log had 107 a second: six for each empty batch,
and the rest for timers that each had their own phase. Periodic work now sleeps until a multiple of its interval
(`runtime/ticks.h`), and the idle batch comes every 200 ms instead of 100 ms. I measured the two together, with both
versions running side by side for three times 10 s on a loaded machine.

| Node | Before (% of a core) | After |
|---|---|---|
| Log | 0.83-1.02 | 0.54-0.87 |
| Controller and all stateless roles | 1.45-1.53 | 0.90-1.07 |
| Storage | 0.54-0.68 | 0.52-0.68 |

## One million transactions a second on 32 cores

Closed loops with 16,000 clients, 7-8 s after a warm-up of 6 s, so before most engine batches. One run each.

| Storage teams, client processes | Other settings | Commits/s | Limit |
|---|---|---|---|
| 3, 14 | Default proxies, 12,000 clients | 583,208 | Writes queue for 600 ms; turns of a stateless node reach 14 ms |
| 2, 16 | 3 commit proxies, as in all later rows | 461,604 | One team at 99% |
| 3, 16 | Intervals of 3.5 and 2 ms | 929,023 | One team at 89%; the disk wrote 893 MB/s |
| 5 (two log groups), 18 | The same | 652,878 | Log writes of up to 65 ms, at 942 MB/s |
| 4, 16 | No zeros before large frames, as in all later rows | 842,892 | Storage costs 9.7 µs instead of 7.4-7.8 |
| 4, 16 | Huge pages in all processes | 905,862 | Clients cost 13.1 µs instead of 14.4 |
| 3, 17 | No scheduler hints | 928,317 | All storage nodes near 80%; the disk wrote 616 MB/s |
| 3, 17 | Intervals of 5 and 2.5 ms | 905,333 | One team at 91% |
| 3, 18 | 24,000 clients, huge pages | 715,036 | One team at 95% |

With all cores busy a transaction costs 27-28 µs, half of it in the client, so 32 cores bound the rate at 1.15 million.
Filling new segments with zeros took a third of the disk's traffic, so a log now skips that when its frames average over
192 KiB. That saved 0.3 µs and about 280 MB/s, but did not raise the rate.

At fa6cc52, four teams and huge pages in the clients reached 1,084,111/s for 6 s, and three teams with 20 client processes
1,042,645/s. Longer runs collapsed to under 100,000/s after 17-25 s, with writes waiting for seconds while the disk wrote
700-880 MB/s on average. I suspect that the logs' syncs queue behind twelve engines on one throttled disk, but did not trace it.

## The final comparison

I expected 220,000/s beside FoundationDB, as on the idle machine. The machine that had FoundationDB was 30-80% slower even
when nothing else ran on it, so its 8 cores were three quarters busy at 200,000/s and the limit was 115,000-140,000/s.
FoundationDB's memory engine stalled while loading until it got `--storage-memory 4GiB`; the default of 1 GiB is too small
for 2 million keys.
