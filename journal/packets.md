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

Not built: a wait of 20 ms that a read can end. By arithmetic it saves under one more segment for each transaction, and each
read at a fresh version would pay two more hops.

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
