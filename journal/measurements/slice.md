# The slice

These runs are of versions up to 0.3.0, with RocksDB. [The manual](../../docs/performance.md) has the current figures.

The slice is `tenant-mix` on a tenth of a 300-node cluster: separate machines, TLS, default settings, many light clients, and data on
disk. [Figures from one machine](performance.md) with data in memory do not predict it.

| Part | Machines |
|---|---|
| 30 storage nodes, each with about 1.7 GB, `--memory 256MiB` and 64 MiB of page cache | 10 of 4 cores |
| Logs, spares included | 5 of 2 cores |
| Stateless roles | 6 of 2 cores |
| 200 client processes, through `libfdb_c.so` | 8 of 4 cores |

## Running it

Every host needs the built tree at the same path, `rsync`, and access through `ssh`. List the hosts in the order of the table.

```sh
scripts/fleet/slice.py run --hosts HOST1,HOST2,...,HOST29
```

This creates a cluster, loads 50 million keys, waits until no shard moves, and measures an open loop at 25,000/s and then the
closed-loop peak. It limits the page cache by occupying the storage machines' other memory, so use machines that run nothing else.
Each step is also a command of its own; `--help` lists them. `benchmarks/report_slice.py` summarizes one measurement.

## Figures

The machines are AMD EPYC virtual machines. Traffic passes through a user-space tunnel with idle round trips of 2.4 ms, and the hosts
withheld up to 3.8 of the servers' 62 cores. Each run has 30 s of open loop and 20 s at the peak, and each cell is the range over all runs.
No run had a violation.

FoundationDB 7.3.79 had Redwood with a 320 MiB cache, key prefixes in place of tenants, and two proxies of each kind. **Its runs were on
other machines of the same type**, on which one CirrusKV build used about a tenth more CPU time, so the ratio may be that much too high.
Three of CirrusKV's storage nodes were spares.

| | Goal | CirrusKV, 3 runs | FoundationDB, 2 runs |
|---|---|---|---|
| **At 25,000/s** | | | |
| Read-only p50; p99 (ms) | 6; 20 | 9-11; 20-25 | 38-39; 89-96 |
| Writing p50; p99 (ms) | 9; 20 | 21-26; 37-47 | 80-101; 158-186 |
| Server cores | 3 | 8.1-8.9 | 13.1-14.1 |
| Server packets for each transaction | | 8.5-8.7 | 7.7-8.1 |
| TCP segments, the tunnel's own included | 12 | 28-29 | 26-27 |
| Disk kB read; written, for each transaction | | 9.5-10.9; 4.2-6.0 | 10.0-10.2; 11.5-11.9 |
| **At the peak** | | | |
| Transactions/s | | 130,800-131,500 | 45,400-54,600 |
| For each server core | 8 times FoundationDB's | 7,500-7,800, or 2.5 to 2.9 times | 2,700-3,000 |
| Read-only p99; writing p99 (ms) | | 76-77; 135-139 | 133-164; 557-795 |

Every goal is missed. Storage uses 70% of the cores or more, mostly for reads that miss its cache. Packets set the tail latency: a
two-core machine's round trips grow steeply above about 17,000 packets/s, and each read version proxy has that many.

### Other loads

Each figure is one run, and both systems used the same machines.

| Load | Goal | CirrusKV | FoundationDB |
|---|---|---|---|
| `--workload hot-range --keys-per-write 2`, 2,000 clients: commits/s; p99 | 5 times; a twentieth | 1,356; 3.2 s | 473; 17.8 s |
| `--workload latency`: one client's read and rewrite, awaiting its read version first, p50 | 12 ms | 13.6 ms | |

### Faults

Each row is one run.

| Fault | Result |
|---|---|
| A storage machine is killed at 25,000/s, without spares | Always available, and no suspect. Fully replicated after 93 s. Over four minutes, p99 was 27 ms read-only and 47 ms writing, and the slowest transaction took 0.31 s. |
| Seven machines pause for 3 s in turn, at 100,000/s | Each of the five pauses of a log, sequencer or commit proxy stopped half of the clients for 0.34 to 0.50 s. **The slowest transaction took 1.4 s**; the goal is twice the gap. |
| None, for 30 minutes at 25,000/s | **Two recoveries**, against a goal of one: a machine stayed slow, and another seemed cut off. p99 was **40 ms read-only and 86 ms writing**, well above the short runs. The slowest transaction took 0.74 s. |
