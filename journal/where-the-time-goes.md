# Where the time goes

`tenant-mix` on the user's fleet, with three availability zones, TLS and a backup to SeaweedFS. [Many machines](../docs/many-machines.md) has the commands,
and [fleet.md](fleet.md#version-040-with-500-gb-the-questions) what each run led to. Every figure is from one run. [The disk mix](disk-mix-at-20-ms.md) has its own table.

| Machines | Cores each | Processes |
|---|---|---|
| 60 storage | 3 | 300 nodes with 522 GB, and 0.5 GB of page cache on each machine. `--memory` was 384 MiB in the first run and 448 MiB in the others, so the data is 3.5 and 3 times the memory. |
| 17 log | 2 | One each, on a disk of 8 GiB |
| 32 stateless | 3 | One each |
| 64 client | 4 | 1,984, through `libfdb_c.so`, with 64 transactions in flight in each. Twelve of the machines load the data. |
| 12 for S3, and 2 for commands | 2; 4 | |

They are AMD EPYC virtual machines on shared hosts, and differ in speed by up to a factor of two. Their traffic passes through a user-space tunnel on their own
cores. An idle round trip takes 2 to 3 ms, and no delay was added between availability zones.

## First run: commit 8a2bc557

The build also read its batch intervals from a file, for an experiment; without that file it behaves as the commit does.

### Phases

Times are seconds from the start of the phase.

| Phase | Half | 90% | Last | Limit | How the limit is counted | Why the last were last |
|---|---|---|---|---|---|---|
| Start of 349 nodes | 1.2 | 1.7 | 5.5 | | | Not examined. `create` then took 1.3 s. |
| Load of 174 GB, by client machine | 538 | 544 | 544 | 270 | Up to 26 commit proxies were configured for the load. A log machine wrote 58 MB/s with 41% of its CPU, and 91% is not stolen. That allows 645 MB/s in five groups. | No tail: all wait for the same proxies. |
| Settle | 0 | 0 | 0 | 0 | | No shard was moving when the load ended. |
| First snapshot pass, by bytes | 143 | 253 | 349 | 166 | The pass had the task counts of commit 1ea5c148. The S3 machines took 424 MB/s with 43% of their CPU. | More work: a task's share is fixed in shards, and no task takes over another's. |
| Clients' cache warm-up | 23.5 | 27.0 | 32.5 | 6 | 7.9 million reads at the limit for the rate below | Slower machines, with up to 47% steal |
| Run at 250,000/s | | | Collapsed after 140 s | | | One team with a slow disk; see below |
| Rebuild of a destroyed machine, by node | 59 | 74 | 74 | 44 | The wait of 30 s, and 2 GB at 150 MB/s | Sources that clients overloaded. `fully replicated` followed after 84 to 96 s. |
| Audit of 14 million writes | 58 | 80 | 106 | 10 | As for the warm-up | Not examined |
| Restore of the largest tenant, 19 GB | | | Stopped after 2 GB in 100 s | 130 | One commit proxy passes 150 MB/s. | It has 8 MB in flight, and reads the store in sequence. |

### Rate

| | Transactions/s | How it is counted |
|---|---|---|
| Closed loop, 16 in flight in each process, no backup | 313,000 | Read-only p50 and p99 were 50 and 279 ms; writing 184 and 455 ms. |
| Limit | 1,400,000 | The tunnel and the kernel take 49 µs of a storage machine for each packet. A transaction needs 2.3 packets there, and 158 cores are not stolen. This leaves the server no CPU time. |

The fleet is **4.5 times below that limit**. A transaction takes 5.2 packets at storage instead of 2.3, and 220 µs in the storage process.

### Single requests at 250,000/s

The counts were automatic: 10 commit proxies, 19 read version proxies, 2 resolvers and 5 log groups. The clients' rows are from 16 extra processes with a small dataset,
over 50 s with three recoveries. The servers' rows are from 9 s without one.

| Stage (ms) | p50 | p99 | Limit |
|---|---|---|---|
| **Read-only transaction** | **44** | **541** | 6: two round trips |
| **Writing transaction** | **274** | **1,786** | 14: four round trips and a sync |
| Client: read version | 27 | 360 | 6 |
| Proxy: queue | 1.3 | 4.9 | |
| Proxy: confirmation by the sequencer and 15 logs | 10.9 | 43 | 3 |
| Client: read | 17 | 266 | 3 |
| Storage: a read that misses the memory, which half of them do | 1.6 | 182 | 0.3 |
| Client: commit | 209 | 967 | 11 |
| Proxy: queue | 8.0 | 220 | |
| Proxy: version and verdicts | 24 | 183 | 3 |
| Proxy: logging | 77 | 276 | 5 |
| Log: wait for earlier versions | 34 | 238 | |
| Log: sync | 2.0 | 16 | |

On the median client machine, the p99 of a quiet second was 150 to 210 ms read-only and 310 to 520 ms writing.

### Machines

These are percentages of the cores, on the mean machine of a role. *Computing* is the user time of `cirruskv`. *Sending* is its system time, which includes that of disk reads,
plus the tunnel and the kernel. The last columns are the time with a disk request in flight, packets/s and the median round trip.

| Phase | Role | Computing | Sending | I/O wait | Steal | Idle | Disk busy | Packets/s | Round trip (ms) | Idle time is a wait for |
|---|---|---|---|---|---|---|---|---|---|---|
| Load | Client | 5 | 12 | 0 | 11 | 73 | 0 | 3,200 | 2.9 | Commits, and the backoff after a refusal |
| | Stateless | 4 | 14 | 0 | 11 | 71 | 0 | 3,900 | 3.2 | A proxy's window of 4 MB, at 160 to 200 ms for each batch |
| | Log | 10 | 31 | 2 | 9 | 49 | 8 | 4,800 | 3.3 | Proxies |
| | Storage | 9 | 17 | 4 | 13 | 58 | 24 | 1,600 | 3.5 | Logs |
| Snapshot pass | Stateless | 4 | 10 | 0 | 10 | 76 | 0 | 2,000 | 3.0 | One page at a time, and S3 |
| | Storage | 2 | 8 | 0 | 9 | 81 | 3 | 900 | 3.2 | Workers |
| 250,000/s | Client | 19 | 43 | 0 | 16 | 22 | 0 | 29,400 | 8.5 | Arrivals |
| | Stateless | 7 | 38 | 0 | 14 | 42 | 0 | 22,000 | 4.6 | The slowest proxy or log |
| | Log | 5 | 26 | 2 | 14 | 54 | 7 | 4,400 | 3.5 | The batch of the slowest commit proxy |
| | Storage | 18 | 48 | 2 | 15 | 18 | 35 | 23,600 | 7.2 | Requests |
| Rebuild | Storage | 9 | 21 | 1 | 11 | 58 | 9 | 7,100 | 3.0 | Clients, which all waited for one team |

### Why the slowest were slowest

| Cause | Evidence |
|---|---|
| **An overloaded team never recovers.** | A member's disk took 30 to 1,000 ms for a read. Its teammates queued 25,000 reads, whose answers came after the 5 s window, and refused 100,000 more each second. The refusals and retries filled their machines with 40,000 to 56,000 packets/s. Soon all transactions in flight were in that team. It happened again 20 s after a machine was destroyed, and took the fleet to 1% of the rate. |
| Every version waits for the slowest commit proxy. | One had 46% steal. Its resolution took 80 ms against 25 ms, and the logs held the other proxies' batches for 46 ms on average. With four proxies and three log groups, the p50 was 23 and 87 ms. |
| Storage has no cache left. | With a resident size of 350 MB, the row table had its minimum of 29 MB and the value cache at most 14 MB. |
| A third of the first reads are repeated. | 435,000 reads/s reached storage for 250,000 transactions/s. |
| Roles pile up after a fault. | After an availability zone had returned, one of its machines ran all five of its logs, and answered last in 94% of the confirmations. |
| One node ran the whole backup. | Proxies occupied all stateless machines. The backup lagged by 10 s, and its window ended in the next recoveries. |

## Second run: commit 7361bd42

Commit e9a586fd loaded the data and wrote the first snapshot pass. All servers then restarted as 7361bd42. The run differs from the user's in four ways:

- The load had 26 configured commit proxies. The automatic count then stayed at 16, where the first run had 10, until the loss of the availability zone made it 11.
- The storage nodes had a sixth more memory than in the first run, and the machines were others. So the two runs do not time the changes between the commits.
- The backup had lost its window before the faults, and ran a snapshot pass during them.
- The restore ran without other load, after the backup had been stopped.

No answer was wrong in 238 million measured transactions. The audit of the 20 million writes of the fault run passed, and all 22,486 recorded commits were present afterwards. No process crashed.

### Goals

**No goal is fully met.**

| Run | Goal | Result |
|---|---|---|
| 250,000/s for 5 minutes beside `hot-range` | p99 of 50 ms read-only and 100 ms writing; no recovery | The rate held. p99 was **770 and 1,245 ms**, and 406 and 737 ms on the median client machine. **Two recoveries**: the resolver seemed silent, and then the role counts changed. `hot-range` had 196 commits/s. |
| Five losses of a log machine | Commits resume within 1 s, and 90% of the rate 1 s later | The gaps were **1.29 and 1.05 s** after power losses, **1.05 s** after a pause, and 0.91 and 0.93 s after partitions; for half of the clients 1.21 to 1.40 s. 90% followed within 0.5 s. Four more recoveries then moved roles to less busy nodes. |
| A storage machine is destroyed and replaced | No outage; p99 at most doubles | No outage, apart from three of those recoveries, of up to 0.5 s each. The p99 of a second on the median client machine was about 270 and 420 ms, as before the faults, but **tripled** around one recovery. The last team had three copies after 102 to 110 s. Another machine's disk was suspect by then, so the status did not say `fully replicated`. |
| An availability zone is cut off for a minute | Commits resume within 2 s; nothing is lost | The gap was 0.92 s, and nothing was lost. The rate was about half to three quarters for 17 s, and its backlog stayed. **After the zone returned, commits stopped for 7.1 s.** |
| The busiest tenant is restored to a moment during those faults | It equals the record | **No such moment was restorable.** A restore to a moment at 250,000/s before them, after the two recoveries, equalled the record: the first 767 recorded commits, no later one, and 30 sampled ranges of 500 rows. The other rows were not compared. |
| 1,000,000/s for 3 minutes | p99 under 250 ms | **391,000/s** completed while all client machines ran, so the backlog grew to two minutes. The rate did not collapse, and the transactions in flight ended within 13 s. |

A gap lasts from the last commit of any client to the next. Counted from the start of the fault's command, commits resumed after 1.3 to 1.6 s, and after 1.9 to 3.2 s for partitions,
which took up to 2.5 s to install.

### Phases

The limits are counted as in the first run.

| Phase (s) | Half | 90% | Last | Limit | Why the last were last |
|---|---|---|---|---|---|
| Start of the nodes | 1.1 | 1.4 | 2.3 | | `create` then took 2.0 s. |
| Load of 175 GB, by client machine | 487 | 494 | 495 | 275 | No tail. Every batch waited for the slowest log, which had up to 65% steal. |
| Settle | 0 | 0 | 0 | 0 | No shard was moving when the load ended. |
| First snapshot pass, by bytes | 154 | 313 | **599** | 166 | The last 3% took 190 s, 30 s of them for the restart. A task keeps its range and its worker, and one worker had 48% steal. |
| Clients' cache warm-up | 27.0 | 29.7 | 33.3 | 6 | Not examined |
| Run at 250,000/s: the end of the transactions in flight | 0.2 | 0.2 | 0.4 | | |
| Rebuild of a destroyed machine, by node | 79 | 101 | 101 | 44 | The copies yield to clients, and ran at 33 to 72 MB/s. |
| Audit of 20 million writes | 64 | 74 | 114 | 14 | A slower machine, with 58% steal |
| Restore of the largest tenant, by bytes | 261 | 441 | 516 | 130 | One process writes 19.3 GB with 8 MB in flight, at 37 MB/s. The last 35 s were slower, probably for the mutations. |

The highest rate is **3.6 times below** the limit of 1,400,000/s. At that rate a transaction took 4.8 packets at storage, and 150 µs in the storage process.

### Single requests at 250,000/s

The counts were 16 commit proxies, 13 read version proxies, one resolver and 5 log groups. The bold rows cover all clients for 5 minutes, and the servers' rows the last 3 minutes.
The clients' rows are from 16 extra processes, over the 100 s that include both recoveries.

| Stage (ms) | p50 | p99 | Limit |
|---|---|---|---|
| **Read-only transaction** | **38** | **770** | 6 |
| **Writing transaction** | **141** | **1,245** | 14 |
| Client: read version | 32 | 500 | 6 |
| Proxy: queue | 1.3 | 7.8 | |
| Proxy: confirmation | 12.1 | 63 | 3 |
| Client: read | 9.3 | 291 | 3 |
| Storage: a read that misses the memory | 2.2 | 69 | 0.3 |
| Client: commit | 96 | 455 | 11 |
| Proxy: queue | 5.3 | 132 | |
| Proxy: version and verdicts | 8.5 | 64 | 3 |
| Proxy: logging | 55 | 253 | 5 |
| Log: wait for earlier versions | 10.6 | 117 | |
| Log: sync | 1.7 | 16 | |

With 5 commit proxies, 24 read version proxies, 3 log groups, no backup and no `hot-range`, 40 s gave 24 and 270 ms read-only, and 156 and 770 ms writing. So fewer commit proxies did not lower the writing p50 this time.

### Machines

| Phase | Role | Computing | Sending | I/O wait | Steal | Idle | Disk busy | Packets/s | Round trip (ms) | Idle time is a wait for |
|---|---|---|---|---|---|---|---|---|---|---|
| Load | Client | 5 | 11 | 0 | 6 | 78 | 0 | 3,200 | 3.0 | Commits |
| | Stateless | 5 | 15 | 0 | 9 | 71 | 0 | 4,200 | 3.5 | A proxy's window, at 190 to 280 ms for each batch |
| | Log | 12 | 34 | 2 | 10 | 42 | 10 | 5,100 | 4.4 | Proxies |
| | Storage | 10 | 18 | 4 | 10 | 58 | 24 | 1,600 | 3.7 | Logs |
| Snapshot pass | Stateless | 4 | 11 | 0 | 10 | 75 | 0 | 2,000 | 3.3 | One page at a time, and S3 |
| | Storage | 2 | 8 | 1 | 9 | 81 | 3 | 900 | 3.3 | Workers |
| 250,000/s | Client | 18 | 38 | 0 | 14 | 29 | 0 | 23,100 | 5.2 | Arrivals |
| | Stateless | 7 | 32 | 0 | 18 | 43 | 0 | 19,700 | 5.7 | The slowest proxy or log |
| | Log | 6 | 29 | 3 | 16 | 47 | 10 | 4,600 | 3.7 | The batch of the slowest commit proxy |
| | Storage | 15 | 43 | 2 | 13 | 27 | 31 | 17,200 | 4.2 | Requests |
| Rebuild | Storage | 16 | 45 | 1 | 12 | 26 | 28 | 17,800 | 4.6 | Requests |
| 391,000/s | Client | 22 | 46 | 0 | 12 | 20 | 0 | 36,700 | 7.5 | Replies |
| | Stateless | 9 | 35 | 0 | 16 | 40 | 0 | 20,300 | 5.6 | Open batches, which took 220 ms |
| | Log | 6 | 24 | 1 | 17 | 52 | 5 | 3,700 | 3.3 | Earlier versions, for 87 ms on average |
| | Storage | 20 | 51 | 1 | 16 | 12 | 35 | 31,100 | 8.8 | Little: these machines are full |
| Restore | The command's machine | 6 | 22 | 0 | 16 | 56 | 0 | 3,300 | | Its commits |
| | Storage | 5 | 9 | 0 | 11 | 75 | 4 | 1,000 | 3.8 | The command |

### What stands in the way

| Obstacle | Evidence |
|---|---|
| Packets at storage and clients limit the rate. | At the highest rate, sending takes 2.5 times the CPU of computing there, and 12% is idle. Each of 1,984 processes talks to 285 nodes, so hardly any two requests share a packet. |
| Every commit waits for the slowest of about 30 machines. | A sync takes 1.7 ms, and logging 55 ms. The mean machine of the commit path has 17% steal and the worst 44 to 56%, with round trips of up to 41 ms. |
| The slowest clients set the p99. | The best client machine had a read-only p99 of 270 ms, and the worst 11.7 s. That one had 58% steal when it was next examined. |
| **The backup does not keep up at 250,000/s.** | Its lag was 8 to 20 s from the start, and over 50 s after the two recoveries. The window ended after 146 s of that load, and each new pass was ended by another gap. A manifest waits for the slowest of six workers, each of which reads 16 streams in sequence; one had 43% steal. On a disk of 8 GiB, the logs hold nothing for a backup beyond about 540 MB, which they had reached. |
| **The return of an availability zone stopped commits for 7.1 s.** | Three seconds after the partition ended, a node of another zone was found cut off from other roles. Recruitments then failed for the same reason, and five controllers resigned, from generation 30 to 42. The cause is unknown. A guess is that the reconnections of all clients delayed the pings. The first run, at half the load, had no such outage. |

## Third run: commit 448877ee

Commit 4a4cb4d6 loaded the data, and f654becc wrote the first snapshot pass. All servers then restarted as 448877ee. For the last three measurements they restarted as 6d52eebb; those are marked.
The layout, the data and `--memory` are those of the second run, which this one differs from in four ways:

- **The hosts were quieter.** At 250,000/s, steal was 5 to 8% against 13 to 18%, and a round trip 2 to 3 ms against 4 to 6. So the two runs do not time the changes between the commits.
- The first attempt at 250,000/s collapsed with automatic counts. The measurement had 10 configured commit proxies; the count was automatic again from the faults on, and stayed at 10.
- One log was lost instead of five, the destroyed machine was not replaced, and the highest rate ran for 90 s instead of 3 minutes.
- The restore had 16 configured commit proxies, and an S3 gateway on the second machine for commands. As before, it ran without other load and after the backup had been stopped.

No answer was wrong in 234 million measured transactions. The audit of the 19 million writes of the fault run passed, and all 41,525 recorded commits were present afterwards. No process crashed.
**The backup kept one window through everything,** two restarts of all servers included, and its lag never exceeded 4.6 s.

### Goals

| Run | Goal | Result |
|---|---|---|
| 250,000/s for 5 minutes beside `hot-range` | p99 of 200 ms read-only and 350 ms writing on the median client machine; no recovery | **Met: 84 and 242 ms,** and no recovery. Over all clients the p99 was 158 and 356 ms. The backup's lag was 1.2 s, and at most 2.2. The servers used 51 cores, and `hot-range` had 402 commits/s. |
| The same for 45 s, at 6d52eebb, with automatic counts | The same | **Missed: 172 and 508 ms, with one recovery** for a link that worked again at once. One log's machine had 51% steal, and the mean logging took 55 ms instead of 27. |
| A sudden 250,000/s after a restart of all servers | The counts follow the load | **Collapsed** to 23,000-60,000/s for 50 s, because [one commit proxy got no second](bugs/bug-saturated-proxy-gets-no-second.md). At 6d52eebb it had 5 proxies after 8 s and 10 after 20 s, and no backlog after 16 s. |
| A log machine loses power | Commits resume within 1 s, and 90% of the rate 1 s later | Met: the gap was 0.90 s, or 1.14 s for half of the clients, and the next second had the full rate. The failure timeout took 0.8 s of that. The machine's return cost a second recovery, with a gap of 0.08 s. |
| A storage machine is destroyed | No outage; p99 at most doubles | No outage and no recovery. During the copies, the p99 of a second on the median client machine was at most 131 and 232 ms, against about 80 and 120 ms before the faults. Just after the loss, one second had **245 and 348 ms**. |
| An availability zone with the controller is cut off for a minute | Commits resume within 2 s; nothing is lost | Met: the gap was 1.03 s, and **0.15 s after the return**. But the rate was 59 to 85% for 9 s, and **the p99 rose to 19 s** before the backlog ended after 33 s. After the return it reached 3 s, and was normal after 15 s. |
| The busiest tenant is restored to a moment 10 s into that partition | It equals the record | Met (6d52eebb): the first 14,534 of 21,294 recorded commits, no later one, and 30 sampled ranges of 500 rows. The other rows were not compared. |
| The rate of that restore | At least half of the bulk load's 457 MB/s | **Missed: 130 MB/s,** which is 3.5 times below the load, and 3.5 times the second run's. |
| 1,000,000/s offered | 700,000/s complete | **Missed: 548,000/s,** without a recovery, and with a backup lag of at most 2.4 s. With three configured resolvers, 6d52eebb completed 577,000/s for 45 s. |

### Phases

| Phase (s) | Half | 90% | Last | Limit | How the limit is counted | Why the last were last |
|---|---|---|---|---|---|---|
| Start of a machine's nodes, until they listen | 0.1 | 0.2 | 0.3 | | | `create` then took 1.6 s. After each restart of all servers, the recovery ended within 1.2 s. |
| Load of 175 GB, by client machine | 379 | 381 | 383 | 230 | The 15 logs took 457 MB/s with 55% of their CPU, and 93% is not stolen. | No tail: all wait for the same proxies. Two recoveries moved roles off slow machines. |
| Settle | 0 | 0 | 0 | 0 | | No shard was moving at the first status, 6 s after the load. |
| First snapshot pass of 149 GB, by bytes | 114 | 195 | 220 | 165 | The S3 machines took 700 MB/s with 67% of their CPU, and 87% is not stolen. | The last 3% took 13 s instead of 190. Two S3 machines had 30 and 38% steal. With one commit proxy, about 29 nodes were free to be workers. |
| Clients' cache warm-up | 13.8 | 19.7 | 22.7 | 6 | As in the first run | Not examined |
| Run at 250,000/s: the end of the transactions in flight | 0.2 | 0.2 | 0.2 | | | `hot-range` needed 36 s for its 2,000 clients. |
| Rebuild of a destroyed machine, by node | 62 | 87 | 87 | 44 | As in the first run | A slower source, with 47% steal. It sent 40 MB/s, and the others 76 to 114. |
| Audit of 19 million writes | 39 | 50 | 84 | 14 | As in the first run | A slower machine, with 42% steal |
| Restore of the largest tenant, 20.9 GB, by bytes | 75 | 129 | 161 | 46 | The bulk load's rate | The first 15 s ran at 72 MB/s, and the next 108 s at 161. The last 2.4 GB, probably the mutations, ran at 63. |

The highest rate is **2.6 times below** the limit of 1,400,000/s. At that rate a transaction took 100 µs in the storage process, instead of 150.
It took 2.5 packets on a storage machine's outer interface, which the tables count, and 3.8 inside the tunnel, which merges some. The earlier runs did not record which of the two they counted.

### Single requests

Both rates had 10 commit proxies, 19 read version proxies and one resolver, with 4 and 5 log groups. The bold rows cover all clients, and the clients' rows are from 16 extra processes. All rows cover the whole run.
At 548,000/s the clients' latencies are those of their backlog.

| Stage (ms) | p50 at 250,000/s | p99 | Limit | p50 at 548,000/s | p99 |
|---|---|---|---|---|---|
| **Read-only transaction** | **18** | **158** | 6 | | |
| **Writing transaction** | **60** | **356** | 14 | | |
| Client: read version | 13 | 69 | 6 | | |
| Proxy: queue | 1.6 | 7.5 | | 2.4 | 7.8 |
| Proxy: confirmation | 6.7 | 40 | 3 | 21 | 126 |
| Client: read | 4.2 | 35 | 3 | | |
| Storage: a read that misses the memory, which half of them do | 1.7 | 15 | 0.3 | 4.7 | 237 |
| Client: commit | 38 | 174 | 11 | | |
| Proxy: queue | 2.2 | 54 | | 8.2 | 226 |
| Proxy: version and verdicts | 6.7 | 56 | 3 | 42 | 215 |
| Proxy: logging | 24 | 114 | 5 | 73 | 248 |
| Log: wait for earlier versions | 2.2 | 28 | | 5.2 | 104 |
| Log: sync | 0.8 | 7.2 | | 1.3 | 13 |

At 250,000/s, 2% of the first reads were repeated, and 301,000 reads/s reached storage.

### Machines

| Phase | Role | Computing | Sending | I/O wait | Steal | Idle | Disk busy | Packets/s | Round trip (ms) | Idle time is a wait for |
|---|---|---|---|---|---|---|---|---|---|---|
| Load | Client | 3 | 9 | 0 | 4 | 85 | 0 | 3,400 | 1.6 | Commits |
| | Stateless | 4 | 16 | 0 | 5 | 75 | 0 | 5,700 | 1.6 | Logs |
| | Log | 9 | 40 | 2 | 7 | 42 | 10 | 7,100 | 2.2 | Proxies |
| | Storage | 11 | 19 | 3 | 5 | 61 | 22 | 1,900 | 1.7 | Logs |
| Snapshot pass | Stateless | 7 | 12 | 0 | 3 | 78 | 0 | 2,600 | 1.8 | S3, whose machines were 20% idle |
| | Storage | 2 | 6 | 0 | 4 | 87 | 3 | 1,500 | 2.0 | Workers |
| 250,000/s | Client | 16 | 42 | 0 | 8 | 34 | 0 | 23,200 | 2.9 | Arrivals |
| | Stateless | 7 | 38 | 0 | 6 | 49 | 0 | 18,000 | 2.1 | Requests, and the slowest proxy or log |
| | Log | 5 | 29 | 2 | 5 | 59 | 7 | 4,800 | 1.8 | Batches; five of the 17 were spare |
| | Storage | 12 | 40 | 0 | 8 | 40 | 21 | 10,400 | 2.2 | Requests |
| Rebuild | Storage | 13 | 43 | 0 | 9 | 35 | 25 | 10,800 | 3.7 | Requests |
| 548,000/s | Client | 20 | 44 | 0 | 10 | 26 | 0 | 30,900 | 9.7 | Replies |
| | Stateless | 7 | 30 | 0 | 6 | 57 | 0 | 12,000 | 3.0 | The sequencer's node |
| | Log | 5 | 26 | 2 | 6 | 61 | 5 | 4,000 | 2.7 | Batches |
| | Storage | 19 | 52 | 0 | 13 | 16 | 33 | 23,500 | 7.6 | Little: at least seven were at most 6% idle |
| 577,000/s, three resolvers | Client | 23 | 48 | 0 | 12 | 17 | 0 | 34,200 | 10.6 | Replies |
| | Storage | 19 | 54 | 0 | 15 | 11 | 34 | 25,000 | 8.1 | Little: these machines are full |
| Restore | Storage | 5 | 7 | 0 | 3 | 86 | 4 | 1,100 | 2.1 | The command, whose machine was 31% idle |

### What stands in the way

| Obstacle | Evidence |
|---|---|
| **Sending at storage limits the rate.** | At 548,000/s it takes 168 µs of a storage machine for each transaction, and computing 61 µs. Without any idle time, those machines would reach about 670,000/s. So 700,000/s needs fewer packets and disk reads, not only an even load. |
| One resolver is a second limit, just below the first. | Its node used 0.87 cores, under the 0.9 that add one, and answered last in 93% of the confirmations. Three resolvers cut the mean confirmation from 29 to 8 ms, and the verdicts from 49 to 19 ms, but gained only 5% of the rate. That run also had another commit. |
| **A restore passes through one machine.** | At 161 MB/s the command used 1.3 of 4 cores and 490 MB, and the tunnel and the kernel as many cores. The servers were 64 to 86% idle. The bulk load had twelve machines at 38 MB/s each. It was not determined whether the command's event loop or its tunnel is the limit. |
| **The loss of an availability zone causes a storm of handshakes.** | In the 20 s after the cut, over 63,000 connections were closed during their handshake, nearly all at 13 of the 39 remaining storage machines. Those were at most 7% idle, and a client machine retransmitted 1,800 segments/s instead of 36. Another 28,000 followed the return. A guess is that all clients connect to another replica of the busiest teams at once, time out, and connect again. |
| Slow machines set the p99. | The best client machine had a read-only p99 of 71 ms, and the worst 7.5 s, with 46% steal. Logging takes 24 ms for a sync of 0.8 ms, and twice that with one slow log machine among twelve. |
| A link that is silent once still ends a generation. | Two recoveries in 16 minutes of load were for a node that was "cut off from other roles", and the controller found every link working within 0.1 s. One came 4 s after a load began. Commits paused for up to 0.7 s for half of the clients. |
