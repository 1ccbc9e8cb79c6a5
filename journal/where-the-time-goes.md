# Where the time goes

`tenant-mix` on the user's fleet, with three availability zones, TLS and a backup to SeaweedFS. [Many machines](../docs/many-machines.md) has the commands,
and [fleet.md](fleet.md#version-040-with-500-gb-the-questions) what each run led to. Every figure is from one run.

| Machines | Cores each | Processes |
|---|---|---|
| 60 storage | 3 | 300 nodes with `--memory 384MiB`, and 0.5 GB of page cache on each machine. They hold 522 GB, which is 3.5 times that memory. |
| 17 log | 2 | One each, on a disk of 8 GiB |
| 32 stateless | 3 | One each |
| 64 client | 4 | 1,984, through `libfdb_c.so`, with 64 transactions in flight in each. Twelve of the machines load the data. |
| 12 for S3, and 2 for commands | 2; 4 | |

They are AMD EPYC virtual machines on shared hosts, and differ in speed by up to a factor of two. Their traffic passes through a user-space tunnel on their own
cores. An idle round trip takes 3 ms, and no delay was added between availability zones.

## First run: commit 8a2bc557

The build also read its batch intervals from a file, for an experiment; without that file it behaves as the commit does.

### Phases

Times are seconds from the start of the phase.

| Phase | Half | 90% | Last | Limit | How the limit is counted | Why the last were last |
|---|---|---|---|---|---|---|
| Start of 349 nodes | 1.2 | 1.7 | 5.5 | | | Not examined. `create` then took 1.3 s. |
| Load of 174 GB, by client machine | 538 | 544 | 544 | 270 | A log machine wrote 58 MB/s with 41% of its CPU, and 91% is not stolen. That allows 645 MB/s in five groups. | No tail: all wait for the same proxies. |
| Settle | 0 | 0 | 0 | 0 | | No shard was moving when the load ended. |
| First snapshot pass, by bytes | 143 | 253 | 349 | 166 | The S3 machines took 424 MB/s with 43% of their CPU. | More work: a task's share is fixed in shards, and no task takes over another's. |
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

The automatic counts were 10 commit proxies, 19 read version proxies, 2 resolvers and 5 log groups. The clients' rows are from 16 extra processes with a small dataset,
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
