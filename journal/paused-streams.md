# Paused streams

## Problem

In the local fleet (300 storage nodes on one idle 32-core machine, 25,000 transactions/s) the servers used 15.6 cores. The logs sent 64,000 to 71,000 batches a
second for 6,250 commits, and the storage nodes woke 148,000 to 164,000 times for 31,000 reads. A wake-up with cold caches cost them about 60 µs, whatever caused it.

A first read does not wait for the stream. It reads at the node's committed version, and misses only if its own range was written since. Nearly all batches therefore served no read.

## Options

Batches a second for each node of the local fleet. Only the first and the last row are measured.

| Option | Batches | Assessment |
|---|---|---|
| Every version, at most each 4 ms | 220-250 | The former design |
| Each write at once, and a notice of its commit | About 130 | A team gets 65 writes a second, so this still costs more than its 100 reads. |
| Each write once it has committed | About 65 | Used for nodes with watches |
| The read version names the teams without a write | As the previous row | Not built. It needs prompt data, a new client, and statements that expire at recoveries, moves and tenant changes. |
| A fixed wait that a read can end | | Removed earlier, because every dependent read paid a round trip (`wake-ups.md`) |
| Gather for 50 ms; a waiting read sends a request; frequent requests open a window | 27-31 | Chosen |

The batches state exactly what they did before, so the change adds no safety argument and concerns no client.

- **The log decides, not the node.** The node only reports that something waits. The log knows how many records a pause has skipped, so one client that
  commits slowly and many that commit fast get the same rule.
- **A quiet log never pauses.** A rare dependent read on a small or idle cluster costs what it did.
- **50 ms.** The resolver vouches for a busy tenant's ranges only 100 ms back, and a team counts as lagging at 250 ms.
- **Heartbeats of paused streams are not aligned.** The log is awake anyway, and a burst of sends would delay its appends.
- **The pacing of transfers** derived the commit latency from two consecutive batches, which shows nothing at 50 ms. The log now states it in each batch.

## Costs

Simulated, with hops of 2 ms and a second client that writes all the time (`StreamHopCount`):

| Hops | Every version | Paused |
|---|---|---|
| A dependent read, four times a second | 2.00 | 3.83 |
| Dependent reads of one client without a pause | 2.00 | 2.06 |
| A transaction that reads the key that its client has just written | 4.00 | 4.00; at first 7.66 to 7.99 |
| From the acknowledgment of a change to its watch | 3.79 | 3.58 |

The guess was that the window would also rescue a client that reads its own writes. It did not: each miss made the next request late enough to count as rare. The client now remembers its
last 16 written keys for 100 ms, and reads those at an exact version. Clients of 0.3.0, and a read of another client's write of the last 50 ms, still take eight hops on a busy cluster.

After the loss of every log of a busy group, which no promise covers, the storage nodes lack up to 50 ms more of the last commits. They also know of commits that much later, which matters
only if every log of a group is old and no proxy or sequencer has survived.

## Results

`benchmarks/local_fleet.py --start-delay 14 --warmup 6 --duration 10`, alternately, three runs each. The second column also has the changes under "Other fixed costs", but not the client's.

| | Before | Paused streams |
|---|---|---|
| Server cores | 15.5, 15.6, 16.0 | 11.5, 11.5, 11.9 |
| Storage; logs; stateless | 9.0-9.3; 3.7-4.2; 2.5-2.7 | 4.8-5.0; 3.3-3.7; 3.2 |
| Stream batches a second | 64,000-71,000 | 7,800-8,900, after 1,400-1,700 requests |
| Storage wake-ups a second | 148,000-164,000 | 60,000-62,000 |
| First reads that miss | 11-12% | 5% |
| Read-only p50, p99 (ms) | 7.9-11.5, 33-51 | 2.7-3.6, 14-19 |
| Writing p50, p99 (ms) | 25-38, 61-96 | 10-15, 30-39 |

The logs gained less than their batches had cost. With the freed time they synced 7,500 to 9,500 times a second instead of 3,900 to 6,400, and the read version proxies sent half as many batches again.

Each change alone, with 30 storage nodes at 2,500/s on four cores of a busy machine, in one run each. Only the counts are reliable.

| Change | Stream batches a second | Storage wake-ups a second |
|---|---|---|
| None | 13,022 | 27,757 |
| Paused streams | 720 | 8,872 |
| Also the moderation rule, and timers on shared ticks | 706 | 5,272 |

## Other fixed costs

**Moderation woke a quiet node twice.** After each read the node slept for the tolerated delay, found nothing, and slept again. With x requests for each delay, moderation
multiplies the wake-ups by (1 + e^-x) / (x + e^-x), which is below 1 only if x > 1. It now applies only then.

**Usage reports on shared ticks** would save five wake-ups a second, and were part of the measurements above. `OpenLoop.RecoversFromALatencySpike` then had a latency of 223 ms, above its limit of 200, so they were removed.

**Read version batches** are 6 µs apart for each active connection. Clients that send without a pause already cause a longer interval by their rate, so only light clients wait longer. With one proxy
and 100 clients at 2,500/s, batches fell from 1,986 to 1,571 a second (one run each). The local fleet gains nothing from it, because its six proxies keep that interval anyway.

In the same two runs, the client's memory of its writes and the other later changes lowered the misses from 31 to 11 a second, and the requests from 39 to 22.

## What remains

The goal of 5 cores is missed by 6.5. By the counts above:

| Cores | Work each second | Next step |
|---|---|---|
| Logs, 3.5 | 14,000 records, 9,400 syncs, 12,600 confirmations, 8,800 batches | The fan-out no longer needs five groups. One would have a fifth of the records and syncs. |
| Stateless roles, 3.2 | 4,200 read version batches of six proxies; commit batches for 15 logs | Let the proxy counts follow the load. |
| Storage, 5.0 | 29,000 reads, 8,800 batches and 23,000 other wake-ups, at 80 µs each | At that price the reads alone take 2.3 cores. The others are ticks, usage reports, metadata heartbeats, and checks and pings of idle connections. |

It is not known why 5% of the first reads miss there, against 1% with 30 nodes. Recovery time was checked only in the simulator: the longest outage of 1,000 seeds was 2.4 s.

`libfdb_c.so` of 0.3.0 ran `tenant-mix` at 3,000/s, `list-append` and `queue` together for 24 s on real processes with paused streams, while one log was killed and another was frozen. All checks and audits passed,
and the longest gap between commits of `tenant-mix` was 0.19 s. That run had no watches. [Role counts](role-counts.md) continues the first two rows.

## Failures during the work

- Seeds 5135 and 5967 failed the checks of `recover` on a build based on 6a1b824e: a loss listed tenants that a former member held, and rows were lost just after shard moves. Neither was diagnosed.
  Both resemble bugs that 73332502 and 3fe5568c fixed. On top of those commits, seeds 5001 to 6000 pass, but they are then other runs.
- A random draw for each subscription id shifted all later draws, and two tests failed. They pass with consecutive ids, so they depend on their draws. `JoinerThatFailsEachVerificationIsReplaced` needed 126 s of its 120.
  In `RecordedRecoveryKeepsTheLogsIfATeamFailsDuringTheRecruitment/0` the recovery kept waiting for the sources of the accepted plan after all nodes had returned, which is not diagnosed.
