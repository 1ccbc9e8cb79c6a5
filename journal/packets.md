# Packets: proxy counts and streams

## Problem

With 30 storage nodes, the controller chose one read version proxy, whose machine then had 61,000 segments/s at 25,000
transactions/s. A small machine's latency rises steeply above 25,000.

## The signal for proxy counts

- CPU time: a proxy is nearly idle at its machine's packet limit, and hot keys make it poll.
- Requests: a busy client sends hundreds in one packet, and further proxies would only split the batches.
- **Socket reads that bring client requests**, counted for each service in the transport.

Only distinct hosts count as further capacity, so a cluster on one machine keeps one proxy of each kind. A count grows to the
lowest of several consecutive samples plus a quarter, so the burst after an outage causes no second recovery. A new controller
starts from the counts in the last view.

The first threshold was 8,000 reads/s. On six stateless machines it gave three read version proxies and lowered the read version's
p50 from 24.6 to 16 ms, in one run each. The one commit proxy stayed saturated while a machine was idle, so the threshold is now
4,000.

## Streams

A log sent each of ten subscribers up to 1,000 batches a second. But a reader learns of a version only a sync and several hops
after the log has accepted it, so a batch can wait that long for free. The log reads this latency from the distance between its
last and its known committed version, and waits for three quarters of it, at most 4 ms. Its gain was not measured alone.

A wait of 20 ms that a read can end is compared in `wake-ups.md`.

## What remains

`benchmarks/count_segments.py` on one machine with 30 storage nodes, 200 TLS client processes and 25,000 transactions/s, before
both changes. At a load average of 76 the batches were far larger than on idle machines, so the last row is too low.

| Path, both directions | Data segments for each transaction | Pure ACKs |
|---|---|---|
| Clients and storage | 2.03 | 0.97 |
| Clients and read version proxy | 1.21 | 0.24 |
| Clients and commit proxy | 0.40 | 0.14 |
| Heartbeats and usage reports of storage | 0.02 | 0.02 |
| All others between nodes | 0.38 | 0.13 |

A read takes two data segments, so pings and credits do not matter. The one large waste is the client's ACK of each read's reply:
a client reads from one storage node about four times a second, and Linux delays an ACK by about 40 ms. One replica for each client
and team would share a few more ACKs, but would triple what each storage node must cache.

## The busiest machine sets the tail

At 25,000/s the read-only p99 was 32 to 39 ms, although no process was busy. A UDP echo beside the load showed where the time goes:

| Machine | Packets/s | Round trip p50, p99 (ms) |
|---|---|---|
| Idle | | 2.4, 4.8 |
| Storage, 4 cores | 12,000 | 2.7, 7.7 |
| Read version proxy, 2 cores, at 16,000 transactions/s | 14,000-20,000 | 1.7-2.4, 8-12 |
| The same at 25,000/s | 21,000-25,000 | 3.2-4.1, 23 |

Measured from outside, the proxies' machines used 94 to 97% of their cores, tunnel and virtual devices included, so the host probably throttles them.
A transaction needs two packets at a read version
proxy, so the only remedies are fewer packets between servers and a more even spread.

A temporary build switched between settings every 5 or 6 s during one load, for two to five rounds. Rows that share a letter are from one load.
Different loads differ by up to 10 ms at p99 with the same settings.

| Load | Change | Busiest machine (packets/s) | Read-only p50/p99 (ms) | Writing | Verdict |
|---|---|---|---|---|---|
| A | Three read version proxies, batches 1.5 ms apart | 25,400 | 9.8/35 | 23/55 | |
| B | A fourth: the sequencer joins a commit proxy | 22,100 | 10.2/36 | 26/70 | No gain alone |
| B | Also batches 3 ms apart | 20,100 | 8.8/28 | 22/50 | Kept |
| C | Four proxies that redirect clients; batches two thirds of their latency apart | 21,000 | 7.5/24 | 18/39 | |
| C | The same, 3 ms apart | 18,100 | 7.7/21 | 18/35 | Kept, as the whole latency up to 3 ms |
| C | The same, 4.5 ms apart | 16,800 | 8.5/21 | 19/38 | Only the median changes |
| D | Six commit proxies and six read version proxies | 20,500 | 9.4/31 | 23/53 | |
| D | Also one connection for both (a184c77) | 20,800 | 8.8/30 | 21/49 | Removed |

**Redirection.** With random choice the four proxies of load B had 14,400 to 20,100 packets/s. Each proxy now learns the total from the sequencer,
which every batch visits anyway, and asks its excess clients to draw again: 16,800 to 18,100. Rotating on each request would be exact, but four times
fewer requests on a connection lose the piggybacked ACKs. Probing other proxies would connect every client to all of them.

A redirected client first switched at once. In a storm of 20,000 connections its next request then waited 3 to 4 s for the handshake, in three runs.
It now pings the other node in the background, and switches after the answer.

**One connection** saved no packet: the stateless machines had 115,000 a second without it and 117,000 with it, against 94,000 in the default layout.
One machine had no read version proxy in that run, so a sixth of the clients still used two connections.

**Congestion control.** The machines use BBR, which paces. Reno lowered the p99 by 1 to 4 ms in three loads, and not at all in two, so sockets keep
the system's choice.
