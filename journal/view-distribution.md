# Views under partial network faults

## Problem

Only the controller served views. Every client was connected to it and queried all coordinators when it failed. A storage
node that could not reach it never learned of a recovery. A machine on a slow link kept its roles.

## Measurements

`benchmarks/partial_faults.py` applies a 16 s fault to the controller's machine at 5,000 transactions/s, and causes a recovery
halfway. Each figure is the longest transaction of one run, in seconds, at load averages of 47 to 179 on 32 cores. The roles
on that machine differ between runs. Most slow-link runs of 690f78b had commit gaps under 1 s but a growing backlog.

| Layout | Fault | 690f78b | First version | With relays |
|---|---|---|---|---|
| All three | Isolation | 1.1 to 1.4 | 1.1 to 1.2 | 1.1 to 1.3 |
| `dedicated` | Cut from one team | 8.3, until the fault ended | 1.3 | 0.5 |
| `logs-with-storage` | The same | 4.4 | 1.0 | 1.8, 1.9, 1.9, 2.3, 4.0 |
| `shared` | The same | 2.7 (six machines) | 1.9 | 1.4 |
| `shared` | 4 Mbit/s | 0.2, 7.7, 12.5 | 1.4, 1.6, 1.8, 2.1 | 0.8, 1.0, 1.0, 5.4 |

The logs of the runs with 4.0 and 5.4 s were not kept, so their causes are unknown. The partition runs of 690f78b had five
coordinators instead of three.

The next runs had CPU priority and kept their logs, at load averages of 99 to 153:

| Layout | Fault | With relays | With the link check in stalls |
|---|---|---|---|
| `logs-with-storage` | Isolation | | 1.1, 1.1, 1.2 |
| `logs-with-storage` | Cut from one team | 2.6, 2.6, 2.8 | 1.4, 1.5, 1.5 |
| `logs-with-storage` | Commit proxy cut from one log | 2.8, 2.8, 2.8 | 1.4, 1.4, 1.9 (commit gaps of 1.0 to 1.2) |
| `shared` | Isolation | | 0.2, 1.2, 1.2 |
| `shared` | Cut from one team | 1.3, 1.3, 1.5 | 0.2, 1.2, 1.4 |
| `shared` | 4 Mbit/s | 1.1, 1.4, 1.6 | 0.3, 0.9, 0.9 |

In all three slow cuts from a team, the successor placed a role on the controller that had resigned, failed its link check and
claimed the register again. It now avoids that node. Each of the five serial syncs also took 0.1 to 0.25 s on the shared disk, so
part of the gain is a quieter disk. The slow-link rule did not change, and the 5.4 s did not recur.

## Options

| Option | Outcome |
|---|---|
| Route any traffic through peers in the transport | Not built: it would keep commit roles on a broken machine. |
| Relay the whole session | Not built: a relayed session would replace a direct one after 300 ms of silence, and its end would look like a failure. |
| Relay single heartbeats, ordered by a token | Chosen. |
| Monitor the connection of each watch | Not built: 20,000 idle clients would ping every storage node. It also misses a lagging replica. |
| Open each watch at every replica | Not built: three times the memory, to cover two simultaneous faults. |
| Open each watch at two replicas | Chosen. With one replica stopped, 30 watches fired after 4, 6 and 7 ms instead of 8.6, 8.9 and 9.0 s. |
| Shorten the stall timeouts to 1 s | Not built: a stall does not distinguish a cut from overload, and names the wrong node. |
| Repeat the recruitment's link check in a stall | Chosen. Without its exemption for busy links, the test with 9.5 MB commits at 7 MiB/s fails. |

## Wrong guesses

- A long round trip alone does not show a slow link. In `RetryStorm`, the overloaded proxy moved three times and throughput
  stayed at 8,000 of 16,000 commits/s (simulated). The rule now excludes a node that transfers 1.5 MB/s.
- A slow link first made a node unfit, which ranks below any history of faults. With few machines, recoveries then chose a
  hung disk again and again over a link that had long recovered. It is now a penalty of two faults.
- Choosing the tail source by ping did not end the stalled recruitments: the recovery offered only the first log to answer the
  fence. A repeated recruitment now waits for every live log.
- The read prober first used tenants with a quota of 4 reads/s, and reported their throttling as an outage.

## What still costs more than a dead machine

In seeds 1 to 60 of `partial_fault`, a commit took over 1.4 s in 4 of 42 cuts, down from 16 of 41.

| Case | Longest transaction | Cause |
|---|---|---|
| The controller reaches too few logs | 1.4 to 1.5 s | It resigns 0.2 s after the silence. |
| The faulty machine has several nodes | 2.0 s (simulated) | Blame is per node, and each failed link check adds 0.4 s. |
| A recruit cannot reach the tail sources | 2.7 s (simulated) | The reachable log answered the fence after `live_log_wait`. |
| A round trip of 0.8 to 1 s | 1.5 to 2.1 s (simulated) | Commits progress, so only two slow probes show it. |
| A read version proxy is cut off | About 2 s, by its timeouts | Commits do not stall. |

The timeouts of the sequencer, the commit proxies and the logs remain. They detect lost messages on links that work.
