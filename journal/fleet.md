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
`docs/performance.md` has its figures. It held 250,000/s for ten minutes, and 500,000/s for 30 s.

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

## Machine replacement and the soak

On seven machines, wiping each in turn between partitions, slow disks and a full power loss gave no violation at the first
attempt (commit d170273). It showed one fault: when a machine could receive but not send, reads were slow for the whole 8 s,
and some took 7 s. The client's handling of silent replicas has changed since (`bugs-client.md`), but that run's cause was not
isolated. The soak had three such partitions, and its slowest transaction took 4.8 s.

The 30-minute soak (commit e865339) had 49 faults, among them 10 wiped machines and 2 power losses of the whole cluster.
Log directories stayed at or below 193 MB. The machines' anonymous memory stayed between 336 and 909 MB; it followed the
storage caches, which refill after each restart, and one machine rose throughout, from 349 to 809 MB, under a 2 GiB budget.
