# Placement under bad links and slow machines

## One ranking for links

One fresh seed in 2,000 to 5,000 blocked commits for more than 5 s under a lasting partial fault. In 320001426 and 320001582 (commit
dc9c434) logs stayed behind a link with round trips of 0.6 to 1 s. Placement treated bad links in three ways: a slow link counted as
two faults, a separate rule started a recovery only if the proposal avoided every slow link, and the replacement of a read version
proxy had its own zone penalties. A node with three earlier faults therefore ranked below the slow one, and nothing moved.
`PlacementTest.SlowLinkOutweighsEarlierFaultsOfOtherNodes` has that state; the two seeds themselves were not replayed.

| Option | Assessment |
|---|---|
| A slow link is only unfitness | The flag lasted 60 s, so a link that had healed would rank below a node that is cut off now. Rejected on paper. |
| Keep a graph of broken links, and blame the zone with the highest degree | A zone that was isolated a few seconds ago takes the blame for each new link, until its old links expire. Rejected on paper. |
| Rank zones by the time of their latest link fault | Chosen. The faulty machine takes part in every failure, so after two it ranks last whatever the history. |

The slow flag now lasts 2 s, and renews its zone's fault once a second.

The table has the longest read or commit in each of the seeds 1 to 500 of `--script partial_fault --faults none`, in simulated seconds
(p50, p90, p99, maximum). That run has no earlier faults, so it measures detection rather than the ranking.

| Commit | Cut links | Delays of 20 to 600 ms |
|---|---|---|
| 67671d2 | 1.00, 1.49, 2.09, 2.56 | 1.11, 2.37, 3.37, 3.47 |
| dc2a137, with this ranking and the adaptive failure timeout | 0.30, 1.05, 1.78, 2.32 | 0.41, 1.70, 3.16, 3.22 |
| 493fe77: a controller resigns when two zones are silent, and a refused register write waits 200 ms at most | 0.28, 0.78, 1.58, 2.45 | 0.29, 0.81, 1.70, 2.09 |
| dc3f8ea: recruits are selected again when fitter nodes register | 0.26, 0.79, 1.90, 2.12 | 0.28, 0.63, 1.14, 2.67 |
| 5c801cc: logs that answer the fence late are sources of the tail too | 0.25, 0.71, 1.24, 1.55 | 0.28, 0.63, 1.12, 2.67 |

Other changes landed between the rows, except between the last two. The 2.67 s is seed 365, whose recoveries each took under 0.1 s; its cause
was not found. With all faults before the script, 595 partial faults at 493fe77 had a p99 of 1.8 s and a maximum of 2.58 s.

On real processes at dc3f8ea (`benchmarks/partial_faults.py --seconds 10`, one run for each of three layouts, load averages of 86 to 121), the
slowest transaction took 0.27 to 0.63 s after a cut and 0.40 to 0.84 s on a link of 4 Mbit/s. After the isolation of the controller's
machine, which often has no other role, it took 0.08 to 0.24 s. So a partial fault still costs more than that.

## Slow machines

On the fleet, one machine with more steal than busy time delayed every commit (`fleet.md`). Which machines are slow changes by the
minute there, so a rule that follows the speeds would recover every minute.

| Signal | Assessment |
|---|---|
| The roles' own stage durations | A spare node has none, and a sole commit proxy has no peer. |
| Steal in `/proc/stat` | Says nothing of disks, networks or slower processors. |
| The same probes on every node | Chosen. The probes also keep measuring a machine after its roles have left, which shows whether the move was needed. |

The first version passed every simulated scenario, and **did not notice a real process that was stopped for 6 ms in every 9**: the
writing p50 stayed at 11 to 19 ms for 70 s, against 4.7 ms before. A process starts a probe only while it runs, usually just after it
has been resumed. The round trip now includes the mean delay of five timers, which expire at any moment. With that, the same run moved the
sequencer after about 30 s, and p50 fell from 12 ms to 3.4 ms (commit dc2a137).

Slowness adds contention, not unfitness. As unfitness, it would move a commit proxy from a half-speed node of its own to a storage node.

On the slice at 25,000/s, where all six stateless machines had a role, a move put a commit proxy beside a read version proxy, and **p99 rose
from 24 ms to 33 ms**. Hosts throttle a virtual machine that has many packets, so the busiest machine looks slow. A move now needs an idle host.

Hysteresis alone cannot bound needless moves, because a machine can recover just after any threshold. So each move is reviewed for 100 s, and
a needless one blocks the next for 30 minutes. The price is that a machine that really stays slow may keep its roles for that long. A slow
CPU, a slow disk and a slow network were each tested in the simulator only.

## Needless recoveries from the role counts

- On the slice, a pause of one of six stateless machines cut the commit proxies from two to one, and its return cost a second recovery. Any
  bound has such a step, so running proxies now have a higher one than new ones.
- 4,000 new TLS connections moved the sequencer, because the handshake threads counted as commit load. Such samples are now ignored.

## The simulator's speed

A profile of seeds 1001 to 1040 was flat: no function of the project took more than 1.5%, and `memmove`, `memcmp` and page faults took
3% to 4% each. Nothing was changed.

## A recovery moved healthy proxies

With 12,000 TLS clients, the loss of a log moved a healthy commit proxy in 2 of 10 real trials, and all its clients reconnected. The ranking put the
clients' connections last. `ProxyRetention.*` shows two causes in the simulator: the proxy's node is slow at the moment, which its own clients can
cause, and the new log lands in the proxy's zone. The connections now outrank both. They stay below contention, so a proxy still leaves a node that it shares.

Logs and further proxies are placed before the read version proxies, so on a tie they now avoid the zones of running proxies.

## One machine was blamed again and again

On the fleet, five of seven recoveries without a fault blamed one machine, once with better figures than its peers'. The logs of that run are gone, so this cause is from
reading. A snapshot lists a node for 30 minutes or more. If that node kept or regained a role, any lower contention started a recovery in its name, even
after it had become fast, and without the usual test for nodes that have just failed. `MachineThatIsFastAgainIsNotBlamed` reproduces such a recovery.

A snapshot now justifies only the end of the generation in which it was taken, and only if a role leaves a node that is still slow. A node that stays slow with a role
enters the next snapshot. The first version of the fix still failed that test: the slow node's extra penalty made it equal to spares that had just failed, so the same recovery
followed as "less busy nodes are available".
