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
