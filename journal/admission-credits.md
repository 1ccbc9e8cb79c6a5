# One credit for each tenant

## Problem

The commit queue had gained a rule for each failure (see `fair-shares.md` and `bugs-commit.md`), and two loops reacted to storage lag: a window
that storage released, and a byte rate that the rate limiter lowered by 30% and raised by 15% five times a second.

- From its floor of 32 KiB/s, that rate needs 8 s to reach 10 MB/s. Meanwhile tenants without a quota got `tenant_throttled`.
- One commit of another tenant kept the small window in force for a second. Beside one commit a second, a bulk writer fell from 63-109 to 12-14 MB/s.

## Options

| Option | Assessment |
|---|---|
| Keep the rate, and raise it faster | Not built. Its signal is up to 600 ms old, so a faster loop would oscillate. |
| A token bucket for each tenant, with a rate computed from the lag | Not built. It needs an estimate of the team's capacity, which a limit on unapplied work does not. |
| Ask storage about every batch | Not built. Three calls for each team and batch would exceed the messages of the batch itself. |
| A credit of unapplied work, computed from current measurements | Chosen. The rate limiter only names the teams that are worth asking. |

| Old rule | Now |
|---|---|
| Bulk window, majority vote, sharing detector, write pacer, team rate, limit of 512 MiB queued at storage | `TenantCredits::compute_credit`. A storage node that is short of memory pauses its stream, which is lag. |
| Equal share of a full queue, reserve, allowance of 16 KiB, one large commit, limit of 8,192 tenants | `QueuePolicy::has_capacity`. The transport's limit on unanswered requests bounds the sum. |
| Shedding on arrival, on departure, and two exceptions for large commits | `QueuePolicy::should_shed`, behind a tenant's first commit |
| A count of dequeued bytes that held refusals waited for | The refusal keeps its position in the tenant's queue. |

## Wrong guesses

- Small commits were first charged in parts of 16 KiB. At a lag of 1 s the credit is 32 KiB, so a tenant that writes 17 KB/s waited
  (44 commits/s against the 45 that `LaggingTeamSlowsOnlyItsHeavyTenantUntilItCatchesUp` requires). The parts now shrink with the credit.
- The first version (c23acab) added the base to the rate term, and took the pause from the mean commit latency, up to 100 ms. Neighbors got more
  than before: a bulk loader 124 commits/s, and 10 MB commits 9/s. The quiet p99 for reads and writes rose from 1.1 and 3.1 ms to 5.0 and 11.5 beside the loader (one run of
  3 s on an idle 32-core machine). The credit is now the larger term, and the pause follows the charge's own duration.

## Page faults at storage nodes

`perf record` sampled each event loop every 200 µs, together with its `epoll_pwait2` calls, which gave the CPU time of each turn even at a load average of 80.
Beside the bulk loader, the longest storage turns took 14-29 ms, and half the time of all turns above 1.2 ms was the kernel clearing new huge pages.
This virtual machine's host seems to map memory on first use. Admission cannot help, since the heap grows at any write rate.

A background thread now maps 12 MiB ahead of the event loop's heap while the resident size grows. In one profile of 7 s each, that function's time in
the long turns of six storage nodes fell from 907 to 180 ms. The loader made 33 and 26 commits/s. The rest is probably the first page of each mimalloc segment.
Mapping whole segments was rejected on paper, because each thread has its own.

## 10 MB commits

One such commit took about 48 ms of CPU at the proxy, 30-50 ms at each log and 20 ms at each storage node on the loaded machine. Copies were 17-29% of it,
checksums 7-11%, and most of the rest was the kernel. Every later version waits, so no saving of copies brings the quiet p99 near 2 ms.

| Option | Assessment |
|---|---|
| Space the commits so that they delay under 1% of the others | Not built. It allows one in 5 to 10 s, beyond the read window, and only moves the delay to the p99.9. |
| Log the commit in parts at earlier versions, and apply them with a last small record | Not built, and the only way to meet the goal. Storage would have to keep the parts across restarts, rebuilds, shard moves and rollbacks. |
| Let the pause grow with the commit, to 400 ms | Chosen. About a quarter of the other transactions are delayed. |

## Results

`journal/measurements/contention.md` has the runs beside 0.1.0. All but the first version's ran on a loaded machine, and the builds also differ in other changes, so the gains of the longer pause
and of the background page faults were not measured apart.

- A bulk writer beside one commit a second keeps 84-109% of its preceding run alone, against 7-8%.
- The quiet write p99 beside the bulk loader is no better than before (26-68 ms against 22-33), and the loader gets more (86-128 commits/s against 45-99).
  The credit grows with the commit latency, which the other load had raised. That is the first thing to check on an idle machine.
- `repair_benchmark.py --scenario evacuation --gigabytes 0.15 --rate 50000`: the slowest transaction took 0.11 s.
- With a whole team paused for 0.8 s at 40,000 transactions/s, the slowest took 852 ms. 0.1.0 took 909 ms, so this fault does not reproduce the slow recovery:
  the rate limiter does not count a silent node as lagging. `StorageLagAdmission.LimitsAllTenantsOnlyWhileTheTeamLags` delays the streams instead.
- 500 seeds with `tenant_flood`, 401 with `delayed_cold_reads`, 301 with `memory_pressure` and 301 with `expensive-requests` passed.
- With one stateless node the peak is a quarter below that of 0.1.0. I suspected the credits, but 67671d2 has the same loss (144,000/s against 226,000, and 151,000 now).
  Admission takes about 4% of that node's time.

## A light neighbor

A neighbor with 50 commits a second kept a writer of 500-byte commits at the base credit and the full pause, which cut it from 73,000 to 13,000 a second. The pause and the credit now scale with the work of the neighbors.
Each row is one run of `sequential-keys` on four cores of a busy machine.

| Change | Share of the writer's rate alone | The neighbor's p50 (ms) |
|---|---|---|
| The pause scales | 39% | 3.8 |
| Also a credit of what storage applies in 4 ms | 39% | 4.5 |
| In 8 ms | 86% | 4.4 |

The credit is a fixed point: it grows only while a cycle takes less than that time. 10 ms were chosen, and kept 98 to 111% of 128,000 to 141,000 a second in six runs on an idle 32-core machine. The neighbor's latency was not measured there.
Bulk commits keep the full pause, because one can exceed the credit. So does a writer on slow storage, which `FloodOfSmallCommitsHasAWindowOnlyBesideAnotherTenant` showed to be necessary.
The cost is that tenants who mostly read get less protection from a flood of small commits; that was not measured.
