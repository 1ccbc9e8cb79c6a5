# Overload of reads

## Problem

The fleet collapsed at 250,000 transactions/s without a fault. One team had a member with a slow disk. The other two held 25,000 pending reads each, with a p50 of 4.9 s,
and refused 100,000 more each second. All 127,000 client slots ended up in that team's tenant, and had not drained 110 s after the arrivals stopped.

- The queue was bounded by a count. At 2,300 disk reads a second, it was longer than the read window.
- Every read waited for over 500 ms, so every read went to all three replicas. A first read then did so twice.
- A client admitted at least 32 attempts for each team. With 1,984 clients, that limits nothing.
- One reply from memory made a client forget that a replica's disk was slow.

## Decisions

| Decision | Alternative, rejected on paper |
|---|---|
| A node refuses a read if the tenant's queue is over 200 ms long at its measured rate, before it asks the engine. A burst has no rate yet, so its reads time out after 400 ms. | A timeout alone pays for the engine's attempt of every refused read. A limit of 100 ms is below the p99 of the disk mix at its peak. |
| A request says that it is a hedge, and then tolerates a queue of 10 ms. | A client with a few reads a second cannot know that a replica is busy. |
| A refusal does not make a replica the last choice. Replicas are compared by their shares of unserved requests. | In an overload all replicas refuse, and keys that move miss the cache. |
| A refusal reduces the client's limit for the team down to 2, and for the tenant down to 1. The refused attempt keeps its permit for 100 to 200 ms. | A longer delay in `on_error` also delays the end of the overload, and each retry takes a read version. |
| An attempt with a served read resends a refused one. | Its retry would repeat the served reads. |

Two existing tests corrected the first version. A disk that serves nothing is stalled, not overloaded, so its waiters keep the timeout of 5 s. And a read does not wait 500 ms for a replica that has just failed.

## Simulated

`ReadOverload.*` has one team whose nodes serve 800 uncached reads a second each, and 200 client processes with 64 transactions each. One seed; transactions/s.

| Case | Capacity | Before | After |
|---|---|---|---|
| Three times the capacity | 1,600 | 229, with 26 requests for each read | 1,558, with 2.0 |
| The same with a slow member | 1,067 | 278, with 25 | 1,050, with 2.8 |
| 70% of the capacity, after a pause of the arrivals | 1,120 offered | 191: the backlog stayed | 1,114 |
| 100 tenants, and half the CPU | 1,600 | Not run | 1,552, with 1.5 |
| Read p99 at 90% of two members' capacity, beside a slow third | | 311 ms | 154 ms |

## On processes

The set-up is `tenant-mix` with TLS and `--memory 256MiB`. The three storage nodes share one core with busy loops, so their CPU is the limit. The peak is a closed loop of 768 transactions in 24 processes.
The overload is three times that rate from many processes of 64 transactions, measured for 8 s after 10 s.

The first version kept the team's limit at 32 or more, and passed the simulated tests with one tenant. With 500 processes on an idle 32-core machine it drained in 7 to 24 s, where the old code with one tenant had not after 40 s.
But its goodput was only 19 to 40% of the peak with one tenant, and 11 to 21% with 4,000, at 5 to 6 attempts for each commit. I had assumed that a refusal is cheap. When the CPU is the limit and each request has its own packet, it probably
costs nearly as much as an answer, so the clients must send fewer.

The final version ran alternately with the old code, with 4,000 tenants and 200 processes, on four cores of a machine with a load average of 80 to 150.

| | Peak | Closed loop of 800 in 200 processes | Three times the peak | Exit after the last arrival |
|---|---|---|---|---|
| Before | 4,708; 6,067; 5,099 | 3,004; 3,479; 3,266 | 959; 879; no report | 23 s; 21 s; stopped after 20 s |
| After | 5,748; 5,228; 5,017 | 4,479; 3,382; 3,140 | 4,243; 3,673; 3,901 | 5.4; 4.2; 4.7 s |

That is 70 to 78% of the peak, so the goal of 90% is missed against 24 processes, whose requests share packets. Against the closed loop of the same 200 processes it is 95 to 124%. One run with one tenant had 77% of its peak.

## Open

- The gains of the single decisions were not measured apart, nor the final version with more than 200 processes.
- Clients of 0.3.0 get the bounded queue, but do not mark hedges or lower their limit. Their goodput in an overload was not measured.
- Reads of a time to live, claims and outcome lookups are bounded only by their count.
- Concurrent reads of one uncached key each read the disk.
