# Runs of the simulator

These are of versions up to 0.3.0. [The manual](../../docs/design/simulator.md#fleet) describes the scenarios.

## Fleet

All figures in this table are simulated, except the simulator's own wall time and memory. Each column
is seed 1 of `MIMALLOC_LARGE_OS_PAGES=1 cirruskv-sim --scenario NAME --trace` at commit df65505, on one core of a
shared 32-core AMD EPYC machine at load averages above 30.

| Figure | `fleet` | `fleet-unbatched` | `fleet-large` |
|---|---|---|---|
| Commits/s before the faults | 249,800 | 251,300 | 1,000,500 |
| Commits/s after the faults | 249,900 |  | 996,400 |
| Read-only p50, p99 | 12 ms, 20 ms | 10 ms, 15 ms | 18 ms, 28 ms |
| Writing p50, p99 | 28 ms, 59 ms | 31 ms, 68 ms | 40 ms, 114 ms |
| Sequencer busy | 15% | 93% | 22% |
| Busiest read version proxy, commit proxy, log, storage node | 22%, 25%, 24%, 18% | 40%, 14%, 58%, 20% | 19%, 34%, 30%, 44% |
| Longest probe transaction after the log's power loss | 1.06 s |  | 0.99 s |
| Violations | 0 | 0 | 0 |
| Wall time and CPU time, set-up included | 636 s, 565 s | 88 s, 43 s | 520 s, 461 s |

The unbatched sequencer
still keeps up, because the requests that queue behind a turn share the next one's system calls. `fleet-large` has a
higher latency because each proxy's batch interval grows with the number of proxies.

## Calibration

The simulated figures are seed 1 at commit 621ceb5.

| Figure | Real, 250,000/s | Simulated | Error | Real, 1,000,000/s | Simulated | Error |
|---|---|---|---|---|---|---|
| Commits/s | 250,003 | 249,827 | 0% | 998,659 | 985,737 | -1% |
| Storage cores | 21.66 | 22.93 | +6% | 43.18 | 30.87 | -29% |
| Read version proxy cores | 3.95 | 3.22 | -18% | 3.06 | 3.41 | +11% |
| Log cores | 2.15 | 1.94 | -10% | 3.04 | 1.96 | -36% |
| Commit proxy cores | 1.67 | 1.44 | -14% | 3.85 | 4.51 | +17% |
| Resolver cores | 0.14 | 0.15 | +8% | 1.21 | 0.70 | -42% |
| Sequencer cores | 0.18 | 0.14 | -20% | 0.20 | 0.13 | -36% |
| Rate limiter cores | 0.12 | 0.11 | -6% | 0.12 | 0.12 | -3% |
| Controller cores | 0.08 | 0.09 | +14% | 0.12 | 0.11 | -11% |
| All servers' cores | 30.0 | 30.0 | 0% | 54.8 | 41.7 | -24% |

Both rates equal the offered load. The next runs are saturated; the last two are `calibration-saturated-160` with other counts.

| Storage nodes, commit proxies, client processes | Scenario | Real commits/s | Simulated | Error | Used in the fit |
|---|---|---|---|---|---|
| 12, 2, 160 | `calibration-saturated-160` | 572,891 | 538,319 | -6% | Yes |
| 12, 2, 20 | `calibration-saturated-20` | 550,154 | 540,565 | -2% | No |
| 9, 2, 24 | | 461,232 | 560,000 | +21% | No |
| 12, 1, 160 | | 268,757 | 190,000 | **-29%** | Yes |

The constants of the resolver, the controller and the rate limiter were fitted to the run at 250,000/s, the two writes in flight to the
marked runs, and the other CPU costs to an earlier run with another layout.

## Long runs

Of the 20,000 fresh seeds of `--seeds 920000001..920020000`, seven fail at a790f43. None loses a commit or gives a wrong answer. Four showed errors of the
checks and one a slow repair, which are fixed; [the other two](../open-leads.md#failing-seeds) miss a deadline.

| Simulated time | Commits | Faults | Longest transaction after a permanent failure | CPU time |
|---|---|---|---|---|
| 12 days | 51 million | 443,000 | Over 5 s in one failing seed (simulated) | 6.1 hours |

This does not show that no bug remains. The runs before it found about one liveness failure in 10,000 seeds.

## Speed

These figures are from a shared 32-core AMD EPYC virtual machine with every core busy. The CPU time of one seed there
varies by a factor of three with the host's other load.

| Command | Commit | Goal | Result |
|---|---|---|---|
| The twenty ranges of the long run, 40 jobs at once | 2ff875f | 100 times real time | Medians of 62 to 78 |
| Six such ranges, within 20 minutes | 3d855b9 | The same | 43 to 45 in four, then 161 and 163 |
| `--scenario fleet` | 2ff875f | 10 minutes, 20 GB, recovery in 2 s | 490 s, 11.4 GB, 0.98 s (simulated) |

## Mutations

| Run | Commit | Caught |
|---|---|---|
| All mutations | 714633b | 350 of 355 |
| The 13 that were added or changed between 714633b and f862b16 | f862b16 | 13 |
| 146 further ones with a named test, whose source file or entry had changed since 714633b | 0c172cc | 145 |
| The other 188 with a named test, except those that had just been checked singly | 99d39d5 | 187 |
| The 16 without a named test | 49daae8 | 16, all within 103 seeds |
| `--by-seeds`, on the 87 mutations of that time | 2ff875f | 86, all within 628 seeds; `range_tombstone_stays_in_level0` only delays a compaction |

Each of the seven mutations that the runs without `--by-seeds` missed has since failed a new or stricter test.

## Coverage and replay

Seeds 1 to 2,000 reach 102 of the 104 probes (`--probes`, commit 5e1b44e). They miss *a copied checkpoint is damaged*
and *storage detects damage during a read*.

The optimized build gave the same trace hash as the sanitizer build in 26 of 26 seeds, and as the debug build in 13 of 13.
The 26 cover every script and both engines.
