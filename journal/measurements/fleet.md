# A fleet

These runs are of versions up to 0.3.0, with RocksDB. [The manual](../../docs/performance.md) has the current figures.

The figures on this page are real, and those of version 0.1.0; [the slice](slice.md) has current ones. [simulator.md](../../docs/simulator.md#fleet) has the simulated ones, and
[performance.md](performance.md#sizing) a sizing guide. All are single runs of `tenant-mix` on 4,000 tenants, with every answer
checked. No run had a violation.

## Machines

| Cluster | Large | Medium | Medium, few clients |
|---|---|---|---|
| Commit | 27708f1 | 05b27a6 | 14e2e08 |
| Machines, cores | 180, 720 | 36, 118 | 30, 102 |
| Storage nodes, on machines | 300 on 60 | 12 on 12 | 9 on 9 |
| Log groups; log machines with spares | 3; 11 | 1; 4 | 1; 4 |
| Stateless machines | 29 | 10 | 9 |
| Read version proxies, commit proxies, resolvers | See below | 3, 2, 2 | 2, 2, 2 |
| Client processes, on machines | 2,000 on 80 | 160 on 10 | 24 on 8 |
| Keys | 10 million | 2 million | 2 million |
| **Data with all three replicas** | **11 to 26 GB** | **8 GB** | **10 GB** |

The machines were virtual, with 3 or 4 cores, on shared AMD EPYC hosts. Their traffic passed through a user-space tunnel on their own
cores, which handles about 64,000 packets/s, and 151 to 682 MB/s. Round trips take 2 to 3 ms on a quiet machine, and up to 8 ms where
the host withholds CPU time (steal). Speeds vary between machines and between runs. The large cluster was chosen from 196 machines:
the 40 with the least steal got the logs and the stateless roles, and the 16 with the most were left out.

These are the commands of the large cluster:

```sh
# On each server, with its roles (--insecure only on a trusted network):
scripts/fleet/start-nodes.sh CLUSTER_FILE HOST 7000 DATA_ROOT LOGS storage storage storage storage storage -- --insecure
cirruskv create --commit-proxies 6 --read-version-proxies 16 --resolvers 1 --log-groups 3 --spare-storage-nodes 0
# On client machine I of 80:
cirruskv bench --partition I/80 --load-only --keys 10000000
scripts/fleet/start-load.sh REPORTS $((25 * I)) 25 2000 --keys 10000000 --rate 125 --clients 64 \
  --start-at UNIX_TIME --warmup 15 --duration 600 --time-operations
# Anywhere:
benchmarks/merge_reports.py REPORTS/*.json > merged.json
benchmarks/report_faults.py merged.json FAULTS    # one line for each fault: its Unix time and a label
```

The medium cluster's client processes take `--rate 1562.5 --clients 800`, or with few clients `--rate 10417 --clients 5300`.

`scripts/fleet/measure_roles.py` reports the cores of each role, and `record_usage.py` those of a machine and its traffic.

## Throughput and latency

This section and the next describe the large cluster. Latency runs from a transaction's scheduled arrival, and includes its retries. The higher rates use `--clients 128`.

| Offered | Read version proxies, commit proxies, resolvers | Completed | Read-only p50, p99 (ms) | Writing p50, p99 (ms) | Server cores | Sequencer cores |
|---|---|---|---|---|---|---|
| 250,000/s for 10 minutes | 16, 6, 1 | 250,003/s | 17, 99 | 51, 186 | 30.0 | 0.18 |
| 500,000/s for 20 s | 16, 6, 1 | 499,371/s | 31, 152 | 84, 242 | 47.4 | 0.18 |
| 1,000,000/s for 20 s | 12, 12, 1 | About 500,000/s | Backlog | Backlog | 44.3 | 0.14 |
| 1,000,000/s for 17 s | 12, 10, 4 | 998,659/s | 97, 2,621 | 223, 2,818 | 54.8 | 0.20 |

No recovery happened without a fault. The processes of the two middle runs started up to 21 s apart, so only part of each
ran at the full rate.

**The latency misses the aims** of 20 ms and 40 ms at p99. In the 10-minute run, one starved client machine had a p99 of
3.9 s, which sets the totals. On the median client machine the p99 was 48 ms for read-only and 125 ms for writing
transactions, and on the best 40 ms and 122 ms. A read version (p50 13 ms) and a commit (p50 31 ms) each wait for the slowest
of several machines; a read takes 2.8 ms.

**The limits**, in the order in which they appear:

1. One resolver was 96% busy at 500,000/s completed, once commits queued. A transaction that has waited is checked against
   more writes, and cost 7 µs instead of 2 µs. The automatic count for 300 storage nodes is three.
2. With four resolvers no server process exceeded 0.44 cores. The tunnel was at its limit: the busiest storage machine had
   67,000 packets/s, and the busiest client machine used 3.2 of its 4 cores. No higher rate was offered.

| Machines | Cores, packets/s at 250,000/s | At 1,000,000/s |
|---|---|---|
| Storage | 98, 925,000 | 155, 3,227,000 |
| Logs | 11, 141,000 | 13, 100,000 |
| Stateless | 40, 710,000 | 43, 666,000 |
| Clients | 171, 1,428,000 | 243, 3,685,000 |

## From 30 to 300 storage nodes

The small cluster had a tenth of the keys and client processes, two read version proxies, one commit proxy and one log group.

| Load for each storage node | 30 nodes: transactions/s per server core | 300 nodes | Ratio |
|---|---|---|---|
| 833/s | 6,200 | 8,300 | 134% |
| 3,333/s | 18,900 | 18,200 | 96% |

The small cluster's p99 was 32 ms for read-only and 69 ms for writing transactions at 25,000/s, and 99 ms and 256 ms at
100,000/s.

## Faults at 250,000/s

Each cluster had its 18 faults in one run, 15 s apart (10 to 12 s in the large one). A machine returned after 6 s. The table has the
seconds from the start of the fault command until the first client sees a commit. In the large cluster a partition took up to
2.2 s to reach all machines.

| Fault | Medium | Medium, few clients | Large |
|---|---|---|---|
| Power loss of a log machine | 1.16; 1.14; 1.03; 1.03; 1.05 | 1.33; 1.30; 1.10; 1.10; 1.15 | 1.33; 1.18; 1.18; 1.44; 1.69 |
| Pause of a log machine | 1.04; 1.19; 1.12; 1.04; 1.04 | 1.22; 1.18; 1.13; 1.21; 1.14 | 1.15; 1.50; 1.06; 1.14; 1.26 |
| Partition of a log machine | 1.25; 1.15; 1.11; 1.10; 1.06 | 1.24; 1.25; 1.22; 1.34; 1.30 | 1.84; 1.93; 1.95; 1.74; 2.07 |
| Power loss of the sequencer | 0.74 | 0.68 | 0.61 |
| Power loss of a commit proxy | 0.68 | 0.77 | 0.97 |
| Power loss of the controller | 1.11 | 1.42 | 1.80 |

Throughput is counted in whole seconds. It has recovered once every second up to the next fault has 90% of the offered rate.

| Figure | Medium | Medium, few clients | Large |
|---|---|---|---|
| Worst time until half of the clients see a commit | 1.31 s | 1.44 s | 2.29 s |
| Further time to 90%, log faults | 0 in all 15 | 0 in all 15 | **Over 5 s in 8 of 15** |
| The same for the sequencer, commit proxy, controller | 0.16 s, 0.22 s, 0 | 0.22 s, 0.13 s, 0 | Under 5 s |
| Completed over the whole run | 249,975/s | 249,983/s | 96% of the offered rate |
| Slowest transaction | 3.2 s | 7.3 s | 174 s |
| Recoveries without a fault | 0 | 0 | 5, to less busy nodes |
| Machine cores: storage, logs, stateless, clients | 19, 3, 9, 27 | 9, 3, 5, 11 | |
| `cirruskv verify` afterwards | 3.3 million rows equal | 3.2 million rows equal | 13.9 million rows equal |

A 0 means that the second in which commits resumed already had 90%, because the backlog completes in it.

**The large cluster's figures predate the clients' backoff of 100 to 200 ms after a refused commit; it has not been run with it.**
Its proxies' machines had 26,000 to 34,000 packets/s. The medium cluster's commit proxies have 33,000, and need that backoff too: without it,
throughput took 5.1 s to recover after one of three log faults, and a transaction 36 s. The cluster with few clients recovers
either way.

A backlog drains only through spare capacity. In simulation, a commit proxy whose machine was three quarters busy with packets took
8 s to return to 90%. `RetryStorm.*` in `test_transactions` checks the recovery at about 60%.

## Saturation of the medium clusters

1,000,000/s were offered for 10 to 12 s, with 48,000 transactions in flight.

| Storage nodes, commit proxies, client processes | Completed | Server cores | Busiest commit proxy: cores; its machine's packets/s and MB/s |
|---|---|---|---|
| 12, 2, 160 | 572,891/s | 10.7 | 0.62; 41,000 and 230 |
| 12, 2, 20 | 550,154/s | 12.1 | 0.55; 13,000 and 225 |
| 12, 1, 160 | 268,757/s | 10.1 | 0.66; 87,000 and 285 |
| 9, 2, 24 | 461,232/s | 5.5 | 0.44; 12,000 |

The rate follows the number of commit proxies, at 58,000 to 72,000 writing transactions/s each, although none had a busy event
loop. The tunnel of their machines is the likely limit: each sends every byte to three logs.

## Soak

Commit 41f98f6 ran for 31 minutes on ten 2-core machines. Five had a stateless node and a log node, four had two storage nodes, and one
had the clients. Every node had `--memory 512MiB`, and the data was 1.6 GB with all replicas.

```sh
cirruskv bench --keys 1000000 --rate 10000 --clients 2000 --processes 1 \
  --neighbor hot-range --neighbor-rate 500 --neighbor-clients 200 --neighbor-processes 1 --duration 1868
```

51 random faults came 10 to 30 s apart: power losses, pauses, two-way and one-way partitions, and log disks slowed to 20 operations/s.
Ten replaced a machine with an empty one, and five cut the power of all log machines or all storage machines for 2 s.

There was no violation, the audits passed, and `cirruskv verify` found all replicas of 1.66 million rows equal. Both workloads completed
their offered rates. The longest gap between commits was 3.1 s, after the power loss of all log machines. The slowest transaction took
3.7 s in `tenant-mix`, and 5.6 s in `hot-range`, while a log's disk was slow.

| Maximum in each sixth of the run (MiB), sampled every 10 s | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Resident size of a stateless node | 64 | 30 | 32 | 32 | 32 | 34 |
| Resident size of a log node | 90 | 90 | 84 | 84 | 91 | 89 |
| Resident size of a storage node | 398 | 417 | 420 | 417 | 413 | 420 |
| Disk use of a log machine | 445 | 256 | 256 | 256 | 277 | 256 |
| Disk use of a storage machine | 778 | 1,133 | 1,064 | 1,297 | 984 | 1,207 |

The faults restart every process, so a slow leak would not show here.
