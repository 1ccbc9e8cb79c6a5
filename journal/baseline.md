# The baseline, and the comparison with FoundationDB

## The baseline

**The baseline is commit 6f39b84**, the first on which all end-to-end checks were run together and passed: `make run` and
`make test` from a clean clone, with 2,000 seeds, both replay checks, the signal tests and the Python binding's queue.

`cirruskv bench --duration 20 --warmup 5 --processes 3 --clients 2000`, alternating on an 8-core virtual machine with one
stateless, three log and three storage nodes, and `--memory 4GiB`:

| Commit | Commits/s | Per server core | Writing p99 (ms) |
|---|---|---|---|
| 6f39b84 | 201,231; 216,577; 196,202 | 71,576; 82,492; 78,394 | 32; 28; 34 |
| bf5d94e | 206,756; 166,809; 208,994 | 72,791; 70,149; 79,287 | 30; 47; 31 |

The difference is within the noise. The tuning came before the baseline, so its gain is measured against d170273, on which the
checked `tenant-mix` already ran on a replicated cluster, untuned.

`cirruskv bench --duration 20 --clients 4000 --processes 8` on the default `local` layout, alternating on an idle 32-core machine:

| Commit | Commits/s | Per server core | Writing p99 (ms) |
|---|---|---|---|
| d170273 | 242,467; 263,144; 256,273 | 15,104; 16,767; 16,046 | 332; 508; 213 |
| 4c95e61 | 497,566; 615,842; 576,982 | 54,904; 77,248; 70,186 | 42; 33; 45 |

The medians are 4.4 times apart. `storage-row-table.md`, `rocksdb-write-path.md` and `commit-pipeline.md` attribute the gain.

## Measuring beside FoundationDB

Figures from the shared development machine were unusable for ratios, so each workload got an 8-core virtual machine of its own,
with both systems on it. Those machines are noisy too: one `point-read` series gave 371,541, 198,919 and 106,830/s while
FoundationDB, in between, gave 51,060, 65,840 and 39,214. Only alternation makes the ratios meaningful.

A first full round, at commit 518f56e, gave a better headline than the round in `journal/measurements/performance.md`:

| Rate | Worst p99 (ms) | Per server core | FoundationDB (memory engine) | Ratio |
|---|---|---|---|---|
| 170,000 | 23.0 | 60,321 | 8,351 | 7.2 |
| 125,000 | 15.0 | 46,572 | 7,935 | 5.9 |
| 125,000 | 16.6 | 47,796 | 8,062 | 5.9 |

On another machine of that round no rate down to 65,000/s met 20 ms. Its 10 s sweep met 20 ms up to 175,000/s, at 81,299 per
core, where the later sweep failed at 100,000/s. The commits between the two rounds were liveness fixes, so the difference is
probably the machines, but that was not tested. The target of 5 times at p99 <= 20 ms is therefore not reliably met.

A later round, at bf5d94e, met 20 ms in one of three runs. Simulator runs occupied other machines of the same cluster meanwhile;
whether they caused the two slow runs was not tested.

| Rate | p99 read-only, writing (ms) | Per server core | FoundationDB | Ratio |
|---|---|---|---|---|
| 135,000 | 7.0, 14.0 | 52,757 | 9,230 | 5.7 |
| 134,000 | 1,278, 1,294 | 56,532 | 8,702 | 6.5 |
| 105,000 | 352, 377 | 49,279 | 8,841 | 5.6 |

What would close the gap: throughput per core is above 5 times at every rate from about 105,000/s, so the remaining work is the
tail. The 60 s run at 400,000/s had a p50 of 9 ms and a p99 of 614 ms, which points at engine batches and compaction.

## Runs that did not finish

- Two clusters with 4 million keys each filled a 24 GB disk in the second round, and probably in the first. Their storage directories were up to 4.7 GB, three
  times the data. The teams refused growth as designed, but six nodes shared one 2 GiB reserve, so compaction still met `ENOSPC`
  and four nodes ended. The reserve should grow with the engine's size.
- In each round one third run of `blind-write` made no progress, once on FoundationDB and once on CirrusKV. The cause was not
  established; a full disk is likely.

## Against the baseline, over time

Three alternating runs on 8 cores of an idle machine, in transactions/s per server core at 220,000/s. Each row had its own machine.

| Commit | 6f39b84 | That commit | Writing p99 (ms) of the two |
|---|---|---|---|
| fa6cc52 | 65,122; 82,323; 74,078 | 74,192; 81,905; 83,521 | 22-68 and 12-17 |
| a46cfd1 | 66,377; 65,790; 72,844 | 73,098; 74,605; 77,611 | 26-120 and 12-21 |

In closed loops of 4,000 clients, a46cfd1 served 77,616, 97,944 and 90,071 per core, against 62,380, 79,010 and 86,015.
At fa6cc52 the storage event loops took 15-26% less CPU than the baseline's, and compaction and the logs took back part of that.

## Beside FoundationDB at fa6cc52

`tenant-mix` for 60 s at a fixed `--rate`, in transactions/s per server core. Each round lowered the rate until the p99 was at
most 20 ms, so the search is coarse. Bold rows meet that limit.

| Round | Rate | p99 read-only, writing (ms) | CirrusKV | FoundationDB's peak (clients) | Ratio |
|---|---|---|---|---|---|
| 1 | 220,000 | 128, 152 | 73,948 | | |
| 1 | 180,000 | 32, 51 | 61,039 | | |
| 1 | **140,000** | 7.6, 13.7 | **52,207** | 7,846 (1,500) | **6.7** |
| 2 | 160,000 | 43, 65 | 58,097 | | |
| 2 | 140,000 | 18, 31 | 48,114 | | |
| 2 | **115,000** | 6.7, 12.3 | **41,373** | 6,538 (4,000) | **6.3** |
| 3 | **140,000** | 9.5, 17.9 | **51,846** | 6,098 (2,500) | **8.5** |

Against FoundationDB's best run the ratios are 6.7, 5.3 and 6.6. Its p99 at those peaks was 106 to 303 ms. Efficiency grows with
load, because batches grow. The host's speed drifted during these runs: a client's CPU time for a transaction was 14 to 20 µs,
against 10 to 12 µs on the machine of the baseline comparison, which held 220,000/s but had no FoundationDB.
