# Views under partial network faults

## Problem

Only the controller served views. Every client was connected to it and queried all coordinators when it failed. A storage
node that could not reach it never learned of a recovery. A machine on a slow link kept its roles.

## Measurements

`benchmarks/partial_faults.py` applies a 16 s fault to the controller's machine at 5,000 transactions/s, and causes a recovery
halfway. Each figure is the longest transaction of one run, in seconds, at load averages of 47 to 179 on 32 cores. The roles
on that machine differ between runs. Most slow-link runs of 690f78b had commit gaps under 1 s but a growing backlog.

| Layout | Fault | 690f78b | First version | Final |
|---|---|---|---|---|
| All three | Isolation | 1.1 to 1.4 | 1.1 to 1.2 | 1.1 to 1.3 |
| `dedicated` | Cut from one team | 8.3, until the fault ended | 1.3 | 0.5 |
| `logs-with-storage` | The same | 4.4 | 1.0 | 1.8, 1.9, 1.9, 2.3, 4.0 |
| `shared` | The same | 2.7 (six machines) | 1.9 | 1.4 |
| `shared` | 4 Mbit/s | 0.2, 7.7, 12.5 | 1.4, 1.6, 1.8, 2.1 | 0.8, 1.0, 1.0, 5.4 |

The logs of the runs with 4.0 and 5.4 s were not kept, so their causes are unknown. The partition runs of 690f78b had five
coordinators instead of three.

## Options

| Option | Outcome |
|---|---|
| Route any traffic through peers in the transport | Not built: it would keep commit roles on a broken machine. |
| Relay the whole session | Not built: a relayed session would replace a direct one after 300 ms of silence, and its end would look like a failure. |
| Relay single heartbeats, ordered by a token | Chosen. |
| Monitor the connection of each watch | Not built: 20,000 idle clients would ping every storage node. A watch on a failed replica still waits for its renewal. |

## Wrong guesses

- A long round trip alone does not show a slow link. In `RetryStorm`, the overloaded proxy moved three times and throughput
  stayed at 8,000 of 16,000 commits/s (simulated). The rule now excludes a node that transfers 1.5 MB/s.
- A slow link first made a node unfit, which ranks below any history of faults. With few machines, recoveries then chose a
  hung disk again and again over a link that had long recovered. It is now a penalty of two faults.
- Choosing the tail source by ping did not end the stalled recruitments: the recovery offered only the first log to answer the
  fence. A repeated recruitment now waits for every live log.
- The read prober first used tenants with a quota of 4 reads/s, and reported their throttling as an outage.

## What still costs more than a dead machine

A cut between two roles that both reach the controller is detected after 1.5 to 2 s instead of 1 s, and one failed recruitment
adds 0.4 to 1.5 s. A link with a round trip of 1 s needs two probes, and transactions took up to 3.7 s (simulated). A
controller that reaches too few logs must resign first, which adds 0.4 s or more.
