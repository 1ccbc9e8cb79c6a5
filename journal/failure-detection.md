# Failure detection

Targets: commits resume within 250 ms of `kill -9` of a log and within 1.5 s of `SIGSTOP`; gray failures are routed
around within 5 s; no recovery happens without a fault.

## Crashes and pauses

A node's session is a stream, so the kernel reports a killed process at once, and no timer is involved. Silence needs a
timeout. One second leaves 500 ms for the recovery, and is ten heartbeats. The controller counts silence on a clock that
advances by at most two ticks at a time. With the plain clock, its own pause would expire every node together, because
timers fire before the queued heartbeats are read.

Measured with `benchmarks/recovery_time.py`: the longest gap between write commits, closed-loop `tenant-mix`, 18 server
processes and the clients confined to 6 cores of a 32-core machine whose load average was 30 to 64 from other work.

| Run | Signal to a log | Min | Median | Max | Within the target |
|---|---|---|---|---|---|
| First | `SIGKILL` | 40 ms | 72 ms | 1,176 ms | 19 of 20 |
| First | `SIGSTOP` | 916 ms | 996 ms | 1,044 ms | 20 of 20 |
| Second | `SIGKILL` | 38 ms | 71 ms | 1,077 ms | 19 of 20 |
| Second | `SIGSTOP` | 943 ms | 1,013 ms | 1,126 ms | 20 of 20 |

In both misses every step that syncs was slow: claim 233 and 348 ms, recruit 630 and 482 ms. A recovery has three such
steps in series. The first guess was other jobs on the shared disk, but both misses were trial 6. The times of the table
files showed that all six storage nodes compact in the same second, 2.2 GB at once, on the disk of the logs and
coordinators. No recovery was seen without a signal or a returning node.

After compaction got a write rate limit, a third `SIGKILL` run gave 58 ms, 84 ms and 530 ms, with 18 of 20 within the
target. The stall of 1 s did not recur. The two misses (448 and 530 ms) came at load averages of 71 and 86, and their
recoveries took 204 and 379 ms, mostly to recruit the logs. The target has yet to be measured on an otherwise idle machine.

With `--role`, two trials each, `SIGKILL` and `SIGSTOP`: controller 163 to 166 ms and 1,004 to 1,149 ms; sequencer 67 to
103 ms and 907 to 1,175 ms; commit proxy 53 to 88 ms and 1,012 to 1,028 ms.

## Broken links: guessing failed, measuring works

The first design blamed by accusation. Each role lists the peers that it cannot reach, and the controller avoided the
node in most accusations. If the next generation stalled too, it also avoided a random half of the participants.

That failed in the simulated scenario "a commit proxy that only the controller can reach":

- The first role to report is the proxy itself, and it accuses a healthy node. One accusation cannot tell the two ends
  of a link apart.
- Each wrong guess costs a whole generation, which takes 2 s to be recognized as stalled. The outage was 5.7 s in one
  run.
- When the penalty expired, the node looked idle, so the controller moved roles back onto it: 11 recoveries in 300 s.

Now the nodes of a proposed generation ping the peers that they will need, before anything is recruited. That costs two
round trips, which also open the connections, and finds a broken link in 0.4 s. The same check runs before a recovery
that is only an improvement, so a returning fault costs no outage. The random blame is gone.

| Simulated fault (`test_controller`, `GrayFailure.*`) | Longest transaction | Recoveries |
|---|---|---|
| Commit proxy cut off, with accusations only | 5.7 s; 9.0 s without the random blame | Several |
| Commit proxy cut off | 2.1 s | 1 |
| Log cut off, or a one-way partition to or from a log | 2.0 s | 1 |
| Sequencer or resolver cut off | 1.7 s | 1 |
| Hung log disk | 2.1 s | 1 |
| Log disk 1,000 times slower | 0.6 s | 1 |
| Controller cut off from the logs (it resigns) | 0.9 s | 1 |

## Slow disks

A heartbeat carries the age of the oldest running disk job. A moving average of it was rejected on paper: one stall of
1 s would outweigh a disk that takes 200 ms for every sync. The controller instead keeps a balance of time with and
without a stall, and acts at 2.5 s. A recovery follows only if a fitter node exists, so a cluster whose disks are all
slow does not flap.

## A second recovery when a failed machine returns

On the real fleet, 13 of 15 faults were followed by a second recovery (`fleet.md`). The first one had put two logs on one
node, and the controller separated them as soon as it could, although no log was near saturation.

| Option | Assessment |
|---|---|
| A longer penalty | Only delays the same recovery. |
| Move roles only off measurably busy nodes | A cluster whose nodes start one after another would keep its logs on storage nodes, which costs latency at any load. |
| Nodes that were dead or penalized at the start of the generation justify a move only if a node with a role is busy | Chosen. New machines still take roles after 3 s. |

The first version gave all those nodes one equal penalty, and took any busy node with a role as a reason. A fleet run with a
fault every 11 s still had five such recoveries. Its cause was not isolated, but both rules were too loose: overlapping penalties
differ and expire one by one, and a busy node with a single role gains nothing from a move. The comparison now uses each node's
penalty from the start of the generation, and only shared nodes count as busy. A simulated series of 12 faults
(`RecoveryScenario.SeriesOfMachineFaultsCausesOneRecoveryEach`) has no second recovery with either version, so it does not
reproduce that run.

A new controller has never seen the dead nodes, so it takes them from the last view of its own node. The threshold of half a
core is a guess, and the final rule was checked in simulation only: `RecoveryScenario.ReturningMachineCausesNoSecondRecovery`.
The gray-failure tests had watched for flapping for 20 s, less than one penalty. They now watch for 140 s.

## From a fixed second to a measured timeout

A paused log stopped commits for 1,004 ms, and a killed one for 49 ms. The goal was 250 ms on one machine, and 500 ms on the slice, where
messages take 20 to 100 ms at p99 and one needless recovery in 30 minutes is allowed.

| Option | Assessment |
|---|---|
| Faster heartbeats with a shorter timeout | Not built. They miss cuts between roles, and one retransmission to the controller would cause a recovery. |
| Continuous pings on every needed link | Not built: about 21,000 packets/s for 300 nodes. |
| The sequencer compares the logs' reports | Not built. It covers logs only, and only while commits run. |
| Probe each node, and run the existing link check when a batch waits | Chosen. It costs one round trip for each node every 30 ms; an idle controller now uses 2.0% of a core. |

Twice the recent peak alone would start too low, because an idle cluster has seen no stall when load arrives. The mean round trip covers that. With a
factor of 20, the slice's timeout was 200 to 241 ms at the peak, where probes took up to 75 ms. That left room, so the factor is 25.
Pauses there then cost half of the clients 0.41 to 0.61 s. No run of 30 minutes without faults was made.

| Step | Before | After |
|---|---|---|
| The stall monitor, paused log | 1,004 ms | 204-209 ms |
| A short lease if the controller's process has a role, paused read version proxy | 1,081 ms | 247 ms |
| The same if its zone has one, isolated machine | 999 ms | 244 ms |
| Resigning when two zones are silent, with the first short lease; longest outage behind a slow link, simulated | 3.2 s | 2.0 s |

The middle rows are single trials.

**Wrong guesses.**

- The old test for an overloaded link counted the whole process's bytes. A proxy that still receives commits would meet it, so it now
  counts one connection. That misses a record in the socket buffers, hence the term for large commits.
- I took a quick verdict for harmless when no spare log exists. But pausing a log for 300 ms to copy its directory then ended the generation, gained
  nothing, and left a copy without the last generation. Two such copies made the next recovery wait for the operator.

**Open: the slowest transactions.** On the slice at 100,000/s, writes took up to 2.8 s after a pause, and reads under 0.9 s. The histogram is flat from
1.4 to 1.9 s, which suggests a queue. One candidate is the outcome lookups: on one machine, the slowest of 741 took over 500 ms in one trial, although
eight other trials stayed under 150 ms. They now spread over the replicas, share engine reads, and are charged less. On one machine that made no
measurable difference (slowest transaction 274 to 508 ms before, 393 to 606 ms after). The other candidate is that the backlog is shed with
`server_overloaded`, whose retries wait 100 ms or more.

**Not done.** Recruiting a log takes five syncs in series, which is 25 to 40 ms of a recovery. Prepared directories could save two.

## The timeout followed the queue of a slow link

With a 4 Mbit/s link at the controller's machine, `benchmarks/partial_faults.py --seconds 8` once had a transaction of 2,490 ms, with no commit gap above 324 ms.
The first guesses were a storage node that follows the slow log, a stale view, and an outcome lookup. Client traces of the two slowest of eight runs
showed slow proxy requests instead, all before the recovery. The 2,490 ms did not recur in 17 runs, so its cause is inferred.

The link's queue grows over about a second. Each late probe raised the timeout to twice its round trip, in one run from 145 to 698 ms within 1.1 s, so no ping
expired. The machine lost its roles only after its own `link_slow` report, up to 1.7 s into the fault. The simulator's slow links had a constant delay, which hid this.

A late probe now counts after 2 s. Cells are the slowest transaction of each run, in ms, with nine clusters at a time (load average 79 to 105).

| Layout | Slow link, before | Slow link, after | Isolation, after |
|---|---|---|---|
| `dedicated` | 565, 573, 590 | 430, 598, 836 | 73, 81, 93 |
| `logs-with-storage` | 639, 844, 967 | 451, 729, 745 | 79, 90, 101 |
| `shared` | 75, 868, 1,024 | 68, 532, 532 | 76, 225, 279 |
| `shared`, with client traces | 60 to 1,540 in eight runs | 94 to 877 in four runs | Not run |

The change helps in `shared`, where the slow machine has a log. A slow link still costs more than isolation, for three reasons:

- In the other layouts, the requested recovery places the read version proxy behind the idle slow link. Probes then mostly take 35 to 70 ms, and neither detector
  reacts in the remaining 4 s. The change does not address this. Avoiding it would need a bandwidth test before recruitment.
- Transactions need several round trips, and already queue while one round trip is below the timeout.
- In the run with 877 ms, the slow controller blamed a healthy commit proxy and began a recovery over its own link, 0.3 s before it resigned.

Deferring timely probes too was not tried, because their mean raises the timeout when load arrives. The rate of needless recoveries on separate machines
was not measured after this change.

## A bandwidth probe for idle links

Log and stateless nodes now send 64 KiB to a coordinator once a second, and compare the time with an unpadded probe. Three consecutive rounds are required:
when all links slow down at once, the coordinators need one round to stop reporting a high bandwidth. Coordinators assign the next probe's delay, because 300 nodes would
otherwise send each of three 6.5 MB/s.

The first version took one unpadded probe as its reference. In four runs with an idle link it reported after 2.8 to 3.9 s three times, and once not at all (slowest
transaction 1,278 ms). The inferred cause is that the slow node was a coordinator, so its reference was queued behind other nodes' padding. With the minimum of up to three probes,
all six runs reported after 2.5 to 3.1 s. One of them reported again 4 s later, so the state can still lapse; the zone's link fault lasts 10 s and covers that.

Cells are the slowest transaction of each run of `benchmarks/partial_faults.py --seconds 8`, in ms, with nine clusters at a time (load average 73 and 87).
Unit tests ran beside the slow-link runs, and simulator seeds beside both.

| Layout | Slow link, before | Slow link, after | Isolation, after |
|---|---|---|---|
| `dedicated` | 430, 598, 836 | 162, 195, 215 | 127, 176, 180 |
| `logs-with-storage` | 451, 729, 745 | 162, 168, 190 | 113, 129, 156 |
| `shared` | 68, 532, 532 | 70, 549, 778 | 221, 242, 266 |

**Open.** `shared` did not improve, because its link is already busy when it slows down. In the two slow runs the controller resigned 0.53 and 0.81 s into the fault, without
first beginning a recovery itself, and the recovery took 60 ms. The cost is the time that the queue needs to exceed the failure timeout. False positives were not measured on separate machines.

## A disk that stalls for 0.9 s in every 5 s

The balance of time with and without a stall never rises at 18%, so such a log stayed for good, at a writing p99 of 893 ms. Weighting the balance was rejected on paper: its
flag also makes a storage node suspect, and so moves data. A separate sum of the stalls that no other replica shares now makes the node unfit for logs only. It must
also be four times that of some replica, because on disks that all stall independently a move gains nothing. `RecurringStall.*` covers the four cases in the simulator.
An idle spare's stalls are not counted, so a second bad disk costs a second recovery.

## False verdicts when stalls begin

`commit_fan_out_benchmark --storage-nodes 3 --rate 200 --seconds 4` pauses each of about 50 processes for 10% of the time, for 33 ms on average (simulated). Nine of seeds 1 to 100 had a recovery.
One trace showed two causes. Three other nodes had just answered late, but those probes were deferred for 2 s, so the timeout was still that of a quiet
cluster. And the blamed node had resumed 3 ms before the verdict, which made it look cut off.

A late probe now counts as soon as the same node answers in time, which a growing queue never does. A check is repeated if the timeout has grown meanwhile, or if the
unreached nodes have resumed. With the three changes together, 3 of the same 100 seeds have a recovery, each for a node that was still silent.
Those are pauses far above any that the controller has seen, which it cannot tell from a failure. The fleet was not run again.

## Repeated log faults under heavy writes

`benchmarks/recovery_time.py --trials 4 -- --workload blind-write --keys 200000 --clients 2000 --processes 4 --no-audit` ran once at f1dbc5a4, on an idle 32-core machine, at 188,000 commits/s (80% of the peak).

| Signal | Commit gap (ms) | Slowest transaction (ms) |
|---|---|---|
| `SIGKILL` | 44, 32, 34, 41 | 109, 66, 117, 156 |
| `SIGSTOP` | 170, 171, 175, 172 | 508, 762, 819, 754 |

The gaps meet the goals of 100 and 250 ms and do not rise. No change aimed at them, and no earlier commit was measured in this way. **The slowest transaction after a pause misses its goal of 500 ms.**
Those trials also averaged only 158,000 to 174,000 commits/s, so the backlog drains slowly; the cause was not found. On four loaded cores the slowest transaction took up to 1.4 s at 60% of the peak, and at most 434 ms at 27%.
