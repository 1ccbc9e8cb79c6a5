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
proxies.

# Pacing batches

The first version started a batch as soon as the previous interval (250 us for commits, 100 us for read
versions) had passed. At 141,000 transactions/s the read version proxy, sequencer and commit proxy cost
4.6, 1.6 and 3.0 us per transaction, mostly in system calls for tiny batches.

Spacing by the size of the previous batch was rejected on paper: a longer interval makes a larger batch,
so the interval runs to its maximum at one threshold. The interval now follows the measured rate. It is
off under contention, where throughput is keys divided by latency.
