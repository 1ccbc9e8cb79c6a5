# Routing at the grant, and one stream per proxy

## Problem

A batch must be routed by the shard map of its own version, while several batches of one proxy are at
the resolvers and deltas keep arriving.

## Options

- Route after the verdicts. The proxy then needs an in-order gate, and either two copies of the
  metadata or tenant checks that come after resolution. Writes refused for a full disk would already be
  in the resolver, and would abort the clears that are meant to free the disk.
- Route when the grant arrives, and cut rejected transactions out of the encoded payloads afterwards.
  This wastes the encoding of aborted transactions (0.1% of attempts or fewer in `tenant-mix`), but
  needs one copy of the metadata and no gate.

The second was built; the first was rejected on paper. It works because grants and deltas share one
ordered stream, and the sequencer sends each delta to every proxy when it binds it. The same stream lets
the sequencer start empty batches itself, so an idle cluster commits 10 a second whatever the number of
proxies. The grant has since come to carry the verdicts; see commit-hops.md.

# Pacing batches

The first version started a batch as soon as the previous interval (250 us for commits, 100 us for read
versions) had passed. At 141,000 transactions/s the read version proxy, sequencer and commit proxy cost
4.6, 1.6 and 3.0 us per transaction, mostly in system calls for tiny batches.

Spacing by the size of the previous batch was rejected on paper: a longer interval makes a larger batch,
so the interval runs to its maximum at one threshold. The interval now follows the measured rate. It is
off under contention, where throughput is keys divided by latency.

`cirruskv bench --keys 300000 --rate 150000 --duration 3` on a default `local` cluster, a quiet 32-core
machine, three alternating runs each. CPU is in us per transaction, latency in ms.

| Maximum intervals (commit, read version) | Server cores | Proxies, resolver, sequencer | Logs | Storage | Write p50, p99 |
|---|---|---|---|---|---|
| None beyond the minimum | 6.43-6.58 | 14.4-14.9 | 14.2-14.7 | 14.1-14.3 | 2.3-2.6, 6-8 |
| 2 ms, 1 ms | 2.72-3.15 | 5.5-5.9 | 4.8-5.3 | 7.6-9.7 | 4.4-4.7, 7-12 |
| 4 ms, 2 ms | 2.25-2.28 | 4.1-4.2 | 3.8-3.9 | 6.9-7.1 | 7.9, 11-12 |
| 2 ms, 1 ms, and event-loop turns at least 150 us apart | 3.11-3.25 | 5.8-6.2 | 5.4-5.6 | 9.2-9.7 | 5.0-5.2, 7-9 |
| 2 ms, 1 ms, and turns at least 400 us apart | 2.70-2.99 | 4.5-5.0 | 4.7-5.2 | 8.6-9.6 | 6.1-6.4, 9-10 |

Pacing more than halves the CPU of the whole cluster, storage included, because reads then arrive in
bursts too. The defaults are 3 ms and 1.5 ms, which leaves latency for queueing at higher rates. Spacing
the event loop's turns was a wrong guess: the kernel's wake-ups were 30-45% of the proxies' profiles, but
a sleep costs a wake-up as well.
