# Measurements of single features

These runs were made while 0.4.0 was built, mostly on loaded machines or with RocksDB. [The manual](../../docs/performance.md#features) summarizes them.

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

## Comparison with FoundationDB

All runs used FoundationDB 7.3.79 as the reference. These programs are not part of this repository. The binding tester needs
one change to its set-up: it must empty each tenant itself, because clearing the database does not reach the tenants.

| Check | Result |
|---|---|
| Binding tester, Python, `scripted` | No incorrect result |
| Binding tester, `api`, 1,000 operations, 14 seeds (11 with tenants), and `directory`, 1 seed; outputs compared between the two systems | 2 of about 20,000 results differ: an empty result where we report a deleted tenant, and the error that `on_error(1100)` returns |
| The Python binding's unit tests | Pass, apart from the assertions that read a tenant's keys through its raw prefix |
| Random calls on three interleaved transactions, 300 seeds of 250 calls, without `compare_and_clear` or disabled read-your-writes | 266 seeds are identical. The others first differ in `accessed_unreadable` (25), in a conflict (7 only here, 1 only there), or in the key size limit (1); never in a value. See [Semantics](../../docs/compatibility.md#semantics). |
| Random calls on two interleaved transactions with `compare_and_clear`, 300 seeds of 40 calls | Without selector offsets, all are identical. With them, 64 seeds differ in a selector's result and 2 in a conflict. Of 950 selector results in 150 seeds, none of ours and 34 of FoundationDB's contradict the rows that the same transaction reads. |
| The same with read-your-writes disabled | No value differs. With selector offsets, 2 seeds differ in a conflict. Without them, one commit failed here with `server_overloaded` beside a bulk load. |
| go-ycsb 1.0.3, workloads A, E and F, with `-p fdb.apiversion=610` | Runs unchanged, without errors |

## Quotas

`benchmarks/tenant_quotas.py SCENARIO --cluster-file FILE` writes 500 kB commits from four threads. These runs used `cirruskv local`
on a 32-core virtual machine with a load average near 50. Every run is listed.

| Scenario | Figure | Result |
|---|---|---|
| `storage`, with a quota of 10 MB | Admitted | 24, 16, 26 MB at 83, 65, 106 MB/s |
| | Overshoot, in seconds of writes | 0.16, 0.10, 0.16 |
| | From a clear until growth is accepted | 1.0, 1.7, 1.6 s |
| `write-rate`, `read-rate`, with 10 MB/s | Achieved over 10 s | 102%, 103% |
| `full-disk`, three storage nodes on one 3 GiB tmpfs | A neighbor's refused inserts; its slowest | 0 of 2,995; 0.13 s |
| The same, with the three logs on it too | | 0 of 2,535; 6.3 s, while the logs paused growth |

## Queues

`cirruskv bench --workload work-queue --clients N` keeps 10,000 items in one queue; with `--keys 1`, all consumers but one are idle.
These are three runs of 3 s on a default local cluster, on an idle 32-core machine.

| Consumers | Items/s | Attempts per item |
|---|---|---|
| 1 | 659; 651; 615 | 1.0 |
| 8 | 2,896; 3,119; 3,340 | 1.0 |
| 64 | 15,810; 17,020; 15,911 | 1.0 |
| 513, with one item | 508; 502; 449 | 1.0; 1.2; 1.3 |

So 64 consumers take 24 to 26 times as many items as one.

An idle consumer costs one attempt whenever its wait ends. With 512 Python threads on 4 cores of a loaded machine and one producer:

| Idle consumers use | At about 270 items/s | At 2 to 4 items/s |
|---|---|---|
| `claim_wait_ms` of 5,000, as in the example | 1.0 attempts per item | 26, which are 100 empty reads a second |
| A watch on a counter of pushes | 2.0 | 513, because each push wakes all |

## Change feeds

The time from the start of a commit until a subscriber has its change, with 1,000 subscribers and 10 commits a second. The cluster is that of `cirruskv local start`, with RocksDB,
on an idle 32-core machine. The figures predate the sharing of equal requests within a client.

| Subscribers | Command | p99 of three runs (ms) |
|---|---|---|
| Native, in 16, 4 or 1 processes | `cirruskv bench --workload change-feed --processes N` | 13 to 15; 16 to 17; 33 to 39 |
| Go, in 8 or 1 processes | `examples/go/feed_delivery` | 19 to 21; 46 to 51 |
| Python, in 25 processes | `benchmarks/feed_delivery.py` | 54 to 56 |

## Copies of tenants

On 4 shared cores, one run each, a tenant of 1 GB took 16 s to export and 12 s to import, with at most 120 MiB in the command. Beside 3,000 transactions/s, a clone wrote only 7 to 10 MB/s.

## Availability zones

On one 32-core machine with one disk, at a load average of 83 to 124: 21 real nodes, 2,000 transactions/s of `tenant-mix`, and a signal to one availability zone
and one further log. Each row has eight trials.

```sh
benchmarks/recovery_time.py --directory D --role availability_zone --trials 8 --load-fraction 0 -- --keys 20000 --rate 2000
```

| Signal | Commit gap: median (ms) | Range (ms) |
|---|---|---|
| `SIGKILL` | 145 | 99-227 |
| `SIGSTOP`, which is as silent as a power loss | 930 | 836-1,106 |

**Simulated**, with `cirruskv-sim --scenario availability-zones --seed 1`: 33 nodes, 5,000 transactions/s of `tenant-mix` from clients in all three availability
zones, and a round trip of 0.1 ms within each. A transaction pays about two of the added round trips if it reads, and four if it writes.

| Added round trip between availability zones | Reading p50, p99 (ms) | Writing p50, p99 (ms) |
|---|---|---|
| None | 0.44, 0.94 | 1.2, 1.8 |
| 1 ms | 2.6, 5.6 | 5.5, 8.1 |
| 2 ms | 4.9, 11.6 | 10.0, 15.7 |
| 1 ms, with one availability zone and a log machine down | 2.6, 20.2 | 5.6, 10.8 |

In seeds 1 to 30, that power loss delayed a commit by 0.98 s on average, and never by 2 s. Neither clients nor the stateless roles prefer their own availability zone.
