# Scaling to a fleet

All runs here are on separate small virtual machines (2 or 4 cores, AMD EPYC). Their traffic passes through a user-space
tunnel that runs on the machine's own cores, at roughly 130 µs of CPU for each message with its acknowledgment. A machine's
latency rises steeply above about 25,000 packets/s. This makes packets, not server CPU, the scarce resource.

## 30 storage nodes, 200 client processes, 25,000 transactions/s

| Read version proxies, commit proxies | Read-only p50, p99 (ms) | Writing p50, p99 (ms) |
|---|---|---|
| 1, 1 | 14.0, 36.4 | 30.2, 60.4 |
| 4, 2 (three quarters of the load at a time) | 11.0, 29.4 | 26.4, 52.2 |

The servers used 3.8 cores, and the machines 25. Each proxy allowed two batches in flight, which suits a round trip of
0.07 ms; at 3 ms a request waited for a large part of a round trip before it could be sent. The limit is now eight, and
pacing alone caps the batch rate.

## 300 storage nodes, 2,000 client processes, 250,000 transactions/s

The first run (18 read version proxies, 8 commit proxies, 3 resolvers, 5 log groups) held the rate for 30 s with a commit
p50 of 137 ms, and then collapsed to 40,000/s. It had no violation and no recovery.

Two guesses were wrong:

- *The sequencer's machine is saturated.* Lower total batch rates, and 10,000 instead of 50,000 messages/s from each log to
  its subscribers, made the collapse come sooner, after 6 s. The sequencer used 0.1 cores.
- *Packet loss stalls the version chain.* TCP counters showed 14 to 45 timeouts for each machine in the whole run.

Timing each stage in the commit proxy found the causes:

| Time (s) | Grant (ms) | Resolve (ms) | Log (ms) | Queued | Committed, aborted in 2 s |
|---|---|---|---|---|---|
| 2 | 24 | 80 | 131 | 0.5 MB | 16,091, 1,600 |
| 9 | 17 | 48 | 77 | 4.7 MB | 14,106, 778 |
| 15 | 9 | 28 | 31 | 5.5 MB | 3,033, 2,442 |

1. **Packets at the commit proxies.** Each client moved to the next proxy on every turn. It therefore had a connection to
   every proxy, each too idle for an acknowledgment to share a packet with data: four packets for each commit. Resolvers and
   logs work in version order, so the most congested proxy delayed all batches.
2. **A standing queue.** A tenant could have 256 KiB in flight at a proxy. The largest tenant writes 1 MB/s through each, so
   at 250 ms it reached that window. Its queue grew to 5 s, its commits were then too old or conflicted, and their retries
   kept the queue full after the latency had recovered. Open-loop clients ended up with all their transactions in that tenant.
3. **Two feedback loops.** Sixteen held replies made a proxy count as contended and stop pacing its batches. And a commit that
   took over 200 ms made its client search for a new controller, which cost each coordinator's machine a full core.

With clients that keep a proxy for 256 turns, a 4 MB window, pacing always on, 14 commit proxies, 16 read version proxies, one
resolver and 4 log groups, the cluster held 249,847/s at a read-only p99 of 82 ms and a writing p99 of 139 ms. These changes
were measured together only.

## After the fixes

Commit ff282d9 has the three fixes: small commits bypass the tenant window and a standing queue is shed, contention is
relative to a proxy's traffic, and clients keep their proxy and search for the controller only after silence.
With 32 read version proxies, 16 commit proxies and 2.3 GB of data, it held 250,000/s for ten minutes (read-only p50 and p99
23 and 67 ms, writing 61 and 150 ms), and 500,000/s for 30 s. Commits resumed 1.13 to 2.94 s after 15 log faults.

- **More proxies did not lower the latency.** With 32 read version proxies instead of 16, the read version's p50 went from
  20.5 to 22.8 ms. The minimum batch interval grows with the proxy count, to 12.8 ms for each of 32, so it took back what
  the emptier machines gained. Bounding that interval would double the packets at the sequencer and logs; it is untested.
- **The limit is packets at the edges.** At an offered 1,000,000/s the cluster completed 450,000 to 620,000/s. The busiest
  server process used 0.36 cores, while the client machines used 2.7 of their 4 cores and the storage machines 2.3, mostly in
  the tunnel. Each client process is too idle to batch, so a transaction is about five messages.
- **A second recovery follows most faults.** With only two spare log machines, both under a fault penalty, the controller
  moved a log again when the failed machine returned ("less busy nodes are available"). That happened after 13 of 15 trials,
  and stopped commits for up to 0.6 s each time.
- **The controller trial was scheduled too late.** It began one second before the load ended, so it has a recovery time
  (1.4 s after the election) and no client-side gap.

## Fewer proxies on larger machines

An echo server, with requests from 40 machines, measured the network alone:

| Requests/s | 4 cores: p50 (ms), cores used | 8 cores |
|---|---|---|
| 5,000 | 1.4 to 2.1, 1.2 | 1.4 to 1.9, 1.6 |
| 16,000 | 1.5 to 2.9, 1.7 | 1.9 to 2.5, 2.3 |
| 32,000 | 3.5 to 6.5, 1.9 | 4.1 to 5.1, 2.6 |
| 64,000 | 12 to 14, 2.2 | 30 to 106, 2.6 |

Eight cores carry no more packets than four, and two carry fewer (3.3 to 4.4 ms at 8,000/s). So every role got a 4-core
machine, and the proxies were cut to 16 and 6. That alone shortens the batch intervals, which also scale less now.

The intervals were then varied on the full set of proxies and logs, at 25,000/s for 9 s each, in this order:

| Read version, commit, log interval (ms) | Delayed ACKs and shared answers | Read-only p50, p99 | Writing p50, p99 |
|---|---|---|---|
| By the load, 4 | No | 18.7, 49.7 | 52.2, 96.3 |
| 1.6, 3, 4 | Yes | 17.7, 54.3 | 51.2, 111.6 |
| 2.4, 4.5, 4 | No | 16.0, 39.4 | 51.7, 102.4 |
| 2.4, 4.5, 4 | Yes | 14.6, 36.9 | 49.2, 86.0 |
| 3.2, 4.5, 4 | Yes | 12.8, 31.0 | 38.9, 64.5 |
| 2.4, 3, 4, and log reports 1.5 ms apart | Yes | 11.4, 28.9 | 41.0, 78.8 |
| 3.2, 6, 4 | Yes | 13.2, 30.0 | 41.0, 71.7 |
| 2.4, 4.5, 2 | Yes | 12.8, 35.3 | 38.4, 63.0 |

The table mostly shows drift: the plain read's p50 moved between 2.0 and 4.4 ms meanwhile. It rules out a gain from the shortest
intervals, and no more. The cause was CPU steal. One commit proxy's machine had more steal than busy time and round trips of
7 ms, and every version waited for it. Later runs placed the commit path on the machines with the least steal.

Two changes have a measured mechanism, but no latency gain that stands out from that noise:

- *Delayed ACKs.* Linux acknowledged each of 400 one-way messages, and 200 of them with `TCP_QUICKACK` off. Appends, durable
  reports and stream batches are one-way.
- *Shared answers.* A confirmed read version batch answers the earlier ones, so one slow log no longer delays its whole batch.

In simulation the new layout and intervals cut the p50 from 18 to 13 ms read-only and from 39 to 31 ms writing. On the fleet
(`journal/measurements/fleet.md`) they went from 23 to 17 ms and from 61 to 51 ms, while the p99 rose because of one starved client machine.
Capping the commit interval's growth at two log groups was taken back: with eight, it would double the sequencer's reports.

Rejected on paper: sending the first read together with the read version request. Storage would answer from before the version
that the sequencer names a hop later, so nearly every read would be repeated.

## One resolver was the limit, not the network

Offered 1,000,000/s, the fleet again completed about 500,000/s. This time the role table showed the resolver at 0.96 cores, with
61 open batches. Four resolvers gave 998,659/s.
The earlier fleet had stopped at the same rate with no process above 0.36 cores, which remains unexplained.

## A collapse after outages

Every fault of commit 27708f1 was repaired within 2.1 s, but from the fifth on the fleet oscillated between 30,000 and 520,000/s,
with 1.4 attempts for each commit. Each commit proxy's machine swung between 5,000 and 100,000 packets/s every 20 s.

1. *First guess: a convoy.* A client that skips a failed proxy took the next index, kept it in later generations, and moved on
   by one every 256 turns. That is real: read version proxies ended up with 400,000 to 1,550,000 transactions each. Clients now
   draw at random. On 38 machines at 20,000 commits/s, after four faults, the busiest read version proxy had 2.6 times the load of
   the idlest before the change and 1.4 times after it. Neither run collapsed. `ProxyBalance.*` fails without the change.
2. *The cause: retries of refused commits.* With the packet limit in the cost model, the simulated fleet collapsed too, with and
   without that change: 150,000/s, with three commit requests for each arrival. A proxy refuses commits once its queue is 150 ms
   old, and the clients came back after 2 ms. The refusals filled the machine's packet queue, the grants waited behind them, and
   the commit queue stayed old. The first backoff after `server_overloaded` is now 100 to 200 ms.

Simulated thousands of commits in each second after the loss of a log, with the `calibration` layout, 64 transactions in flight
for each client, and only the backoff varied:

| First backoff | Log lost after 1 s | Log lost 6 s after a commit proxy |
|---|---|---|
| 2 ms | 32, 398, 192, 146, 125, 97, 91, 110, 114 | 32, 399, 175 (stopped there) |
| 200 ms | 32, 462, 254, 250, 249, 249, 250, 250, 250 | 32, 467, 249, 250, 249, 249 |

The collapse needs a large enough backlog: a run of an earlier commit recovered with 2 ms too (426, 291, 250), and so did a
sixth of the fleet with one commit proxy. A queue limit of 500 ms instead of 150 ms added nothing to the longer backoff.

## Confirming the backoff on smaller clusters

The 720-core fleet was too expensive to repeat, so the question was which small cluster can show the collapse at all. Each cluster
therefore also ran a control: the same commit with only the client's first backoff set back to 2 ms.

| Cluster at 250,000/s | Packets/s at a commit proxy | Backoff | Log faults | Seconds from the first commit to 90% | Attempts for each commit | Slowest transaction |
|---|---|---|---|---|---|---|
| 30 machines, 24 client processes | 10,000 | 200 ms | 15 | 0 in all | 1.04 | 7.3 s |
| The same | | 2 ms | 3 | 0 in all | 1.03 | 2.9 s |
| 36 machines, 160 client processes | 33,000 | 2 ms | 3 | 0.12; **5.14**; 0 | 1.33 | 36 s |
| The same | | 200 ms | 15 | 0 in all | 1.01 | 3.2 s |

- **The first cluster proved nothing about the fix.** Its few clients batch their retries, so the control passed too. There the longer
  backoff even has the slower tail. That is confounded: a commit proxy changed machines between the two runs, and the writing p50 fell
  from 80 to 39 ms.
- The second control, in thousands/s from the pause: 200, 113, 335, 157, 146, 170, 217, 288. Its backlog lasted until 8 s after the next
  fault. Three trials are few, and one collapse in three does not give a rate.
- With four log machines for one group, faulting them in turn always hits an active log. All 36 faults caused exactly one recovery.

`RetryStorm.*` scales the failure down: one commit proxy, 500 clients, and 60 µs for each packet. These are simulated percentages of the
offered rate, in each second from the loss of a log:

| Offered | 2 ms | 200 ms |
|---|---|---|
| 13,000/s | 0, 148, 140, 103, 100, 101 | 0, 181, 112, 101, 100, 101 |
| 15,000/s | 10, 91, 69, 60, 54, 81 | 10, 108, 120, 110, 102, 102 |
| 16,000/s (the test) | 9, 88, 58, 17, 17, 20 | 9, 96, 96, 113, 114, 114 |
| The same, seeds 2 and 3, last second | 9; 37 | 119; 107 |
| 20,000/s | 1, 139, 37, 9, 0, 4 | 1, 139, 41, 6, 66, 61, 62, 77, 85, 98 |

So the backoff moves the threshold from about 14,000/s to between 16,000 and 20,000/s, and above it turns a lasting collapse into a slow
recovery. It does not replace headroom. With 200 or 250 clients no tried setting collapsed, so the test could not be made cheaper that way.

## Machine replacement and the soak

On seven machines, wiping each in turn between partitions, slow disks and a full power loss gave no violation at the first
attempt (commit d170273). It showed one fault: when a machine could receive but not send, reads were slow for the whole 8 s,
and some took 7 s. The client's handling of silent replicas has changed since (`bugs-client.md`), but that run's cause was not
isolated. The soak had three such partitions, and its slowest transaction took 4.8 s.

The 30-minute soak (commit e865339) had 49 faults, among them 10 wiped machines and 2 power losses of the whole cluster.
Log directories stayed at or below 193 MB. The machines' anonymous memory stayed between 336 and 909 MB; it followed the
storage caches, which refill after each restart, and one machine rose throughout, from 349 to 809 MB, under a 2 GiB budget.

The soak was repeated on commit 41f98f6 (`journal/measurements/fleet.md`), after a rehearsal of five minutes and six faults on 621ceb5 that had no violation
either. A 512 MiB limit let the storage caches fill within minutes, so this time the memory has a plateau. The status was sampled from the
client machine, because a replaced machine takes its own records with it. Once, a log disk at 20 operations/s
let commits through about every 0.2 s for 5 s, and `hot-range`, whose commits are serial, built a backlog of 5.6 s.

## Version 0.4.0 with 500 GB: the questions

The native engine, availability zones and backups have run on one machine only, and no fleet has held more than 26 GB. One machine has neither
the disk for 500 GB nor the cores for 1,000,000 transactions/s from 1,984 processes, and its round trips are a fiftieth of a fleet's.

| Cluster | Question |
|---|---|
| 20 machines of one core | Do the steps work on separate machines: the S3 gateways, each fault, the replacement of a machine and the reports? |
| The fleet, first run | Where does the time go in loading, at 250,000/s and at the highest rate, and what fails first? |
| The fleet, second run | Does the final code meet the six goals for latency, faults, restore and rate? |
| 18, then 23 small machines | Do reading ahead and the use of several commit proxies speed up a restore at real round trips? On one machine the store answers at once. |

## The first run

[Where the time goes](where-the-time-goes.md) has its table. It took 336 core-hours, and the rehearsal 2.4.

- **A bulk load adds no commit proxy.** With the defaults it ran at 100 to 150 MB/s through one. With 14 configured proxies it ran at 270 to 400 MB/s, and with 26 at 420 MB/s.
- **A mistake of the method.** A second benchmark began while the first was still stuck in the overloaded team. Both wrote the same keys, and reported 34 repeated writes. All were
  in that team's tenant, and none preceded the overlap. The later audit of 14 million writes, and the record of 13,410 commits through all faults, found no error.
- A collapsed benchmark prints no report, because it never drains. Stopping all client processes and continuing one machine every 0.4 s drained it: each needed about 2 s.

| Fault, without a backup | Load | Gap for half of the client machines (s) |
|---|---|---|
| Power loss; pause; partition of a log machine | 250,000/s | 1.39; 0.95; 0.96 |
| None: a log's machine with much steal seemed silent | 250,000/s | 1.42 |
| An availability zone is cut off for 35 s | 125,000/s | 1.40 |

These role counts and intervals ran for 11 s each at 250,000/s, in this order, with one resolver and no backup:

| Commit proxies, read version proxies, log groups | Other change | Read-only; writing p50 (ms) | Mean confirmation; logging (ms) |
|---|---|---|---|
| 4, 27, 1 | | 42; 201 | 28; 95 |
| 4, 27, 1 | Read version batches 6 ms apart | 36; 135 | 22; 56 |
| 4, 27, 1 | 32 open commit batches instead of 8 | 51; 193 | 35; 110 |
| 4, 27, 3 | | 23; 87 | 6; 27 |
| 10, 21, 1 | | 37; 126 | 27; 63 |
| 10, 21, 1 | 32 open commit batches | 51; 164 | 31; 88 |
| 4, 14, 1 | | 33; 106 | 19; 49 |

### The backup's workers

The snapshot pass copied 300 MB/s on the idle fleet, with 32 tasks and two on each worker. A task waits for each page and each upload, so it copies about 10 MB/s.
With one task for each team and six on each worker, the same cluster copied 490 to 600 MB/s until the tasks began to end, and the busiest S3 machines were full.

Under load, read version proxies take every free stateless machine, so the manager's node ran all tasks. It received 60 MB/s, and lagged by 7 to 10 s. Nodes of read version proxies now
become workers, up to one worker for each 16 teams. Those of commit proxies do not, because every version would wait for them. Keeping stateless machines free for the backup was rejected: the proxies
need them more.

### The speed of a restore

On the fleet a restore wrote 5 to 28 MB/s beside other load, against 100 MB/s on one machine. It reads each object of 8 MB with three requests in sequence, and sends all commits to one proxy.
On a small cluster that proxy's window of 4 MB was full: commits waited 139 ms in its queue, and took 120 ms more. Two changes were timed alternately with the old command, in seconds:

| Cluster | Old | Reading four objects ahead | Another commit proxy after each MiB | Both |
|---|---|---|---|---|
| One commit proxy with up to 50% steal, 987 MB, a running backup | 42.3; 31.5; 29.8 | 27.7; 20.0; 37.5 | | |
| The proxy on another machine, no backup | 25.2; 25.0; 35.4 | 30.4; 30.2; 15.2 | | |
| Five commit proxies, 664 MB | 23.6; 18.6; 17.1 | Not run | 22.8; 22.4; 19.7 | 15.4; 14.0; 12.8 |

**Neither change gains anything measurable alone**, because the other limit remains. Together they gave 1.3 to 1.5 times the rate, which is still only 43 to 52 MB/s. More bytes in flight were not tried:
with one proxy they would only be refused. In the first row the backup lost its window, because its one worker did not keep up with the restore's writes.

## The second run

[Its tables](where-the-time-goes.md#second-run-commit-7361bd42) have the six goals. It took 423 core-hours, and the two restore clusters 13.

- The bound on read queues held: no team collapsed under any fault, or at four times the offered rate of the first collapse.
- **More workers did not make the backup keep up.** With six of them the lag was as large as with one. The slowest decides, so a task needs to read its streams concurrently, and to move to a faster worker. Neither is built.
- With the defaults, the load grew to five commit proxies within 35 s. It was then configured, so its automatic limit is unknown.
- The 52 client machines that the load does not need joined only after it, and all were given up before the restore.
- A mistake of the method: `start-nodes.sh` ran while killed servers still held their locks, and so left them out. The restart therefore took 28 s.

## The third run: the questions

Since the second run, the backup reads its streams concurrently, the logs hold half of their space for it, and the handling of partitions has changed. None of that has run with more than 16 teams,
and one machine has neither the disk for 522 GB nor the round trips and the packet costs of a fleet. The layout and the data stay those of the second run.

| Cluster | Question |
|---|---|
| About 30 machines of one core | Do the steps work on separate machines: the S3 gateways, the restart with another build, each fault and the reports? |
| The fleet | At 250,000/s, does the backup keep up, is the p99 of the median client machine within 200 and 350 ms, and is there no recovery? |
| | Do the loss of a log, a destroyed storage machine and the return of an availability zone keep every promise, and is a moment during them restorable? |
| | Does the highest rate reach 700,000/s, and does a restore take at most twice the time of a bulk load? If not, where does the time go? |

The fleet has 598 cores, so a minute costs 10 core-hours. The plan allows 480.

| Step | Minutes | Cores | Core-hours |
|---|---|---|---|
| Rehearsal | 20 | 30 | 10 |
| Start, load and first snapshot pass, with 12 client machines | 22 | 390 | 143 |
| 52 more client machines, and the restart with the newest build | 4 | 598 | 43 |
| 250,000/s for 5 minutes | 7 | 598 | 70 |
| Faults and audit | 8.5 | 598 | 85 |
| Highest rate | 4 | 598 | 40 |
| Restore, without client machines | 7.5 | 342 | 43 |
| **Total** | | | **434** |

## The third run

[Its tables](where-the-time-goes.md#third-run-commit-448877ee) have the goals. It took 368 core-hours, and the rehearsal on 25 machines 4.2.

- **The rehearsals could not show the one collapse.** It needs about 2,000 clients on a cluster that has just restarted with one commit proxy. The second run had inherited 16 proxies from its load.
  The fix came 13 minutes later, so the same cluster confirmed it.
- **Wrong guess: the resolver limits the rate.** Its node answered last in 93% of the confirmations at 548,000/s, but three resolvers gave only 577,000/s. The clients' transactions in flight then waited at storage instead.
- The one run of 5 minutes met the latency goal, and a later one of 45 s missed it. Both are reported, because the hosts decide much of the p99.
- `backup status` listed no window, and no error, in four samples that each overlapped a recovery. The window existed before and after. Commit 3d16c038 reports those windows as unknown.
- The S3 store was one SeaweedFS master and filer, twelve volume servers and eleven gateways. Each machine chose a gateway through `http_proxy`, so all used one endpoint name.
- Mistakes of the method:
  - A full build of the newest commit took over 18 minutes on the shared machine, so an older one loaded the data.
  - The client machines derived a run's start from their own clocks, rounded to 5 s, so a few began 3 to 5 s apart in three runs. At the highest rate, that shortens the full load from 90 to 85 s.
  - The collapsed proxy did not answer the status, so its packet count is lost. The collected logs keep 3,000 events of a kind for each node, so the count of failed handshakes is a lower bound.
