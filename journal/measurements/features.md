# Measurements of single features

These runs were made while 0.4.0 was built, mostly on loaded machines or with RocksDB. The manual keeps only the figures that a user plans with.

## Backup

`benchmarks/measure_backup.py` ran `tenant-mix` with 2 million keys in 4,000 tenants, and a backup to a local directory. All nodes and the command shared 4 cores of a busy 32-core machine.

| Figure | Result of three runs |
|---|---|
| Age of the latest restorable moment, at 5,000 transactions/s | At most 1.2 s |
| Server cores at that rate, between snapshot passes | 0.94 to 1.02 with the backup, and 0.98 to 1.06 without. The p99 varied too much for a comparison. |
| Restore of all tenants, 701 MB | 11.9 to 13.5 s, with three storage nodes or six. The command used 3.4 s of CPU and 140 MB. One process writes a restore, so more nodes do not speed it up beyond that. |
| Bytes read to restore one tenant, in one run | 61 MB for one of 78 MB, 731 KB for one of 779 KB, and 155 KB for one of 46 KB |

## TLS

TLS adds about 2 µs of CPU to each write and its read, which cost about 6.5 µs on loopback without it (`benchmarks/measure_tls_cost.py`).

With 20,000 clients and the loss of the controller, the slowest transaction of `benchmarks/connection_storm.py` took 0.35 to 1.1 s in three runs on 32 otherwise idle cores.
While they connected, in 13 to 24 s, a connected client waited at most 0.51 s. The backlog of a recovery drains slowly if the proxies lack CPU time.
