# 0.4.0 beside 0.3.0 and the baseline

7361bd42, cebbc8d4 and 6f39b84 ran alternately, three times each, on an otherwise idle 32-core machine. Each had its own client, and the in-memory runs and the local fleet had a new cluster each time.
No answer was wrong; the final audits were skipped. The virtual CPUs waited for their host for 129, 15 and 44 s in the runs of the older versions, and for 3, 2 and 123 s in those of 0.4.0.

## Data in memory

`local start -- --memory 4GiB`, and `bench --processes 8`.

| `--rate 250000 --duration 60` | 6f39b84 | 0.3.0 | 0.4.0 |
|---|---|---|---|
| Transactions/s for each server core | 45,563; 55,981; 51,212 | 33,414; 36,984; 35,791 | 45,301; 46,501; 46,367 |
| Read-only p99 (ms) | 19; 145; 401 | 246; 9; 19 | 13; 119; 29 |
| Writing p99 (ms) | 46; 260; 524 | 319; 68; 119 | 91; 211; 90 |
| Longest gap between commits (ms) | 45; 135; 107 | 84; 70; 52 | 193; 284; 120 |
| Stateless nodes; storage's event loops (µs) | 3.7-4.1; 9.0-10.5 | 4.9-6.2; 14.8-15.9 | 5.3-5.5; 9.9-10.3 |

**0.4.0 serves 1.3 times as many for each core as 0.3.0, and 0.9 times the baseline's. No run meets the p99 of 20 ms.** [Runs of 12 s](../first-reads.md#reads-that-leave-with-their-batch) on another machine gave 60,000 to 64,000, and had little compaction.
Here the engine's threads took 2.5 to 3.1 µs. All runs had shard moves, and each of 0.3.0 and 0.4.0 had a recovery, mostly as the measurement began. Its reason was not recorded; the sequencer's move off a busy node would fit.
The earlier stalls of 0.6 to 2.4 s did not recur: after the first second, 0.4.0 completed at least 235,000 in each. Their cause remains unknown.

| `--clients 4000 --duration 7`, on another machine with waits under 2 s | 6f39b84 | 0.3.0 | 0.4.0 |
|---|---|---|---|
| Transactions/s | 451,117; 603,161; 619,078 | 582,235; 604,454; 583,015 | 555,734; 516,649; 558,488 |
| For each server core | 57,476; 72,818; 86,520 | 80,405; 87,818; 84,796 | 71,330; 74,151; 83,687 |
| Writing p99 (ms) | 43; 24; 24 | 31; 22; 34 | 40; 46; 41 |
| Stateless nodes (µs) | 2.6; 2.5; 2.5 | 3.1; 3.0; 3.1 | 3.4; 3.7; 3.4 |

**At the peak, 0.4.0 is 5% slower than 0.3.0, and serves 13% less for each core.** Its stateless nodes take 10% more at the median, and the engine's threads 1.0 to 1.5 µs against 0.1 to 1.3. The cause was not found.

A first attempt left `--clients` at its default, which is too low for a peak. It gave 140,000 to 152,000/s for the baseline, 136,000 to 176,000 for 0.3.0, and 167,000 to 183,000 for 0.4.0.

## Other loads

| Load | Figure | 0.3.0 | 0.4.0 |
|---|---|---|---|
| `benchmarks/local_fleet.py`, 10 s | Server cores | 16.5; 16.4; 15.9 | 7.8; 7.2; 7.6 |
| | Client cores | 7.2; 6.9; 7.0 | 8.0; 7.4; 8.2 |
| | Read-only p99 (ms) | 92; 40; 60 | 15; 11; 65 |
| | Writing p99 (ms) | 162; 71; 118 | 19; 16; 97 |
| [Disk mix](disk-mix.md), closed loop, 15 s | Transactions/s | 28,173; 30,560; 26,878 | 40,782; 50,766; 43,125 |
| | For each server core | 7,232; 7,853; 6,908 | 10,613; 13,127; 11,157 |
| | The same, with the writes that follow the run | 6,442; 7,107; 6,271 | 10,459; 12,810; 10,911 |
| | Read-only p99 (ms) | 541; 496; 623 | 122; 89; 106 |
| | Storage; logs; stateless (µs) | 100-115; 10-11; 18-19 | 55-67; 7-10; 14-18 |
| `hot-range`, two of 50 keys, 2,000 clients, 3 s | Commits/s | 9,213; 10,305; 13,968 | 13,875; 11,559; 11,874 |

The disk mix waited under 2 s for the host, and each run began once both clusters were idle.
