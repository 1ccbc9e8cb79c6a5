# Performance

These runs are of versions up to 0.3.0, with RocksDB. [The manual](../../docs/performance.md) has the current figures.

Every figure here was measured on real processes with `cirruskv bench`, triple-replicated and synced, with every answer checked.
[Benchmarks](../../docs/benchmarks.md) describes the workloads; [the simulator page](../../docs/simulator.md) has the simulated figures. All machines
are AMD EPYC virtual machines with other tenants, whose speed varies by up to a factor of 2 between runs. Each run is
therefore listed, in order. The comparisons with FoundationDB are those of version 0.1.0; [the slice](slice.md) has the current one.

## Beside FoundationDB

Both systems ran alternately on the same 8 cores of a 32-core machine, clients included, at commit fa6cc52 unless noted. Each had three
storage processes, three logs and one stateless process, and kept its data between runs. FoundationDB 7.3.79 was built from source
with clang 19, and had the best settings that we found: the memory engine with `--storage-memory 4GiB`, plain prefixes in place
of its tenant API, and its closed-loop peak at any latency.

```sh
cirruskv local start --directory D --stateless-nodes 1 --log-nodes 3 --storage-nodes 3 -- --memory 4GiB
cirruskv bench -C D/cirruskv.cluster --load-only
cirruskv bench -C D/cirruskv.cluster --skip-load --duration 60 --warmup 5 --no-audit --processes 4 --rate 140000
cirruskv bench -C FDB_CLUSTER_FILE --library FDB_LIBRARY --key-mode prefixes --server-pids PIDS \
  --skip-load --duration 60 --warmup 5 --no-audit --processes 4 --clients 1500
```

### The main job

`tenant-mix` for 60 s at a fixed `--rate`, in transactions/s per server core. **Only the bold rows meet the p99 limit of 20 ms**, and so count as headline
figures. The other 24 cores ran compilers and the simulator during the first four rows.

| Commit | Rate | p99 read-only, writing (ms) | CirrusKV | FoundationDB's peak (clients) | Ratio |
|---|---|---|---|---|---|
| 062f45a | 140,000 | 5.8, 12.4 | 63,239 | 7,919 (1,500) | **8.0** |
| 062f45a | 170,000 | 8.2, 16.9 | 72,344 | 7,926 (4,000) | **9.1** |
| 062f45a | 170,000 | 7.9, 15.6 | 70,722 | 6,995 (2,500) | **10.1** |
| 2ff875f | 140,000 | 8.3, 17.4 | 70,735 | 7,564 (1,500) | **9.4** |
| 2ff875f | 170,000 | 406, 426 | 52,978 | 6,338 (4,000) | 8.4 |
| 2ff875f | 170,000 | 705, 721 | 57,659 | 5,755 (2,500) | 10.0 |
| 2ff875f | 130,000 | 19, 39 | 46,354 | 6,861 (1,500) | 6.8 |
| 2ff875f | 130,000 | 39, 58 | 47,301 | 6,232 (4,000) | 7.6 |
| 2ff875f | 100,000 | 28, 48 | 36,870 | 6,845 (1,500) | 5.4 |
| 2ff875f | 100,000 | 37, 57 | 38,013 | 6,011 (4,000) | 6.3 |

The two commits ran on different machines. The second machine slowed down after its first row: one sample showed 0.7 cores of steal time, and
[the baseline](#beside-the-baseline) missed the limit in the same rounds. FoundationDB's writing p99 at its peaks was 97 to 467 ms. Efficiency
grows with load, because batches grow.

![p99 latency against throughput, for both systems](latency-throughput.png)

The plot has one 5 s run of commit fa6cc52 for each point, drawn by `benchmarks/plot_latency.py`. Other benchmarks used other cores and the same disk
meanwhile, as they did for the write workloads below.

### Other workloads

Closed loops with `--workload W`; 6 s for reads and 60 s for writes. `blind-write` takes no `--skip-load`.

| Workload, per server core | Clients (CirrusKV, FoundationDB) | CirrusKV | FoundationDB | Ratio |
|---|---|---|---|---|
| `point-read` | 4,000, 2,000 | 491,647; 411,341; 416,260 | 18,692; 32,753; 36,416 | 11.4–26 |
| `range-read` of 50 keys | 2,000, 1,000 | 36,238; 34,843; 38,142 | 11,029; 11,966; 11,400 | 2.9–3.3 |
| `blind-write` | 4,000, 2,000 | 54,419; 60,224; 53,067 | 4,933; 4,594; 4,928 | 10.8–13.1 |
| `read-modify-write` of two keys | 4,000, 1,000 | 29,175; 26,481; 26,306 | 2,081; 1,973; 2,053 | 12.8–14.0 |

| `latency` for 3 s, p50 (ms) | CirrusKV | FoundationDB | Ratio |
|---|---|---|---|
| Read version | 0.32; 0.29; 0.30 | 0.86; 0.91; 1.02 | 0.30–0.37 |
| Read | 0.18; 0.16; 0.17 | 0.39; 0.46; 0.48 | 0.36–0.45 |
| Commit | 1.15; 0.96; 1.09 | 2.43; 2.43; 2.62 | 0.40–0.47 |

### Clients

These runs are from commit 5e1b44e, on 8 cores of a machine whose other cores were busy. `tenant-mix --keys 200000 --processes 1`
ran for 6 s. The CPU time includes the generator and its checks.

| Transactions/s per client core | CirrusKV | FoundationDB | Ratio |
|---|---|---|---|
| Native client, `--clients 500` | 100,238; 92,699; 85,146 | 19,685; 14,988; 15,268 | 5.1–6.2 |
| Native client, `--clients 2000` | 91,293; 77,210; 90,458 | 17,678; 13,255; 15,255 | 5.2–5.9 |
| `libfdb_c.so`, `--clients 500` | 72,085; 58,164; 67,167 | As in the first row | 3.7–4.4 |
| `libfdb_c.so`, `--clients 2000` | 61,417; 60,533; 65,582 | As in the second row | 3.5–4.6 |
| `libfdb_c.so`, `--clients 2000 --threads 4` | 40,794; 36,063; 37,815 | 13,179; 12,744; 12,254 | 2.8–3.1 |
| The same runs, in transactions/s | 80,517; 69,053; 76,229 | 19,193; 18,607; 18,231 | 3.7–4.2 |

`libfdb_c.so` passes every call to its network thread and back, which costs about 3 µs for each transaction. More application
threads share that one thread, so they lower the efficiency and add little throughput. With four application threads and
[four network threads](../../docs/client.md#threads), a process made 99,929 and 107,353 transactions/s, against 34,751 and 34,795 with one of each
(two runs of 2 s with TLS, at a load average of 100).

| Python binding, one thread (`benchmarks/time_python_binding.py --size 200`) | CirrusKV | FoundationDB |
|---|---|---|
| Read of one key, latency (ms) | 0.69; 0.74; 0.82 | 2.45; 2.44; 2.17 |
| The same, CPU (ms) | 0.29; 0.35; 0.36 | 0.97; 0.98; 1.00 |
| Read and rewrite of one key, latency (ms) | 2.65; 3.35; 3.78 | 4.84; 6.04; 5.48 |
| 2,000 additions to a counter in one transaction (ms) | 20; 8; 8 | 13; 20; 12 |
| The same, with a read after each (ms) | 264; 254; 192 | 214; 206; 189 |
| 2,000 writes, each followed by a range read that is awaited later (ms) | 67; 68; 57 | 808; 725; 780 |
| 2,000 times reading and clearing the first row (ms) | 1,057; 1,180; 785 | 1,978; 2,146; 1,627 |

### Untuned cases

`benchmarks/measure_growth.py --duration 2` runs each case at two sizes, in one client process. This table has the commits/s at the
larger size, through each system's `libfdb_c.so`, with Redwood, in the same setting as the previous section. Rates below 20 count
few commits.

| Case | CirrusKV | FoundationDB |
|---|---|---|
| Values of 100,000 bytes | 4,829; 4,415; 4,769 | 3,338; 4,357; 4,760 |
| Transactions of 9.9 MB | 12.5; 10.5; 13.5 | 4.0; 1.0; 1.5 |
| Reverse scans of 100,000 rows | 14; 10; 14 | 7; 8; 8 |
| Clears of 100,000 keys | 3,085; 4,131; 3,399 | 1,373; 1,164; 1,317 |
| 20,000 conflict ranges | 39; 39; 42 | 6.5; 5.5; 6.0 |
| 10 sequential keys | 36,397; 16,691; 28,792 | 9,304; 8,925; 9,785 |
| 5,000 writes, each followed by a read | 2; 4; 2 | 2; 2; 2 |
| The same with 500 | 45; 44; 44 | 31; 37; 31 |

The next table has the factor by which the CPU time of a commit grows at ten times the size; 10 is linear. Each cell is the range
of three runs on an otherwise idle 32-core machine, and for the servers of all six.

| Case | Sizes | Native client | `libfdb_c.so` | Servers |
|---|---|---|---|---|
| Value bytes | 10,000; 100,000 | 3.0–3.8 | 2.4–2.8 | 2.5–3.5 |
| Values of 100,000 bytes in a commit | 10; 99 | 7.0–8.5 | 11.7–14.1 | 9.2–12.9 |
| Small values in a commit | 3,000; 30,000 | 8.3–8.8 | 10.0–10.7 | 9.6–12.4 |
| Rows of a reverse scan | 10,000; 100,000 | 16.2–18.2 | 17.7–18.2 | 9.5–11.7 |
| Keys in a clear | 10,000; 100,000 | 0.7–1.1 | 1.0–1.1 | 0.6–1.6 |
| Conflict ranges | 2,000; 20,000 | 6.9–7.7 | 7.1–8.8 | 5.7–8.8 |
| Sequential keys in a commit | 1; 10 | 2.8–3.2 | 2.5–3.2 | 4.6–10.9 |
| Writes, each followed by a read | 500; 5,000 | 11.7–12.6 | 10.0–11.3 | 6.9–10.5 |
| Client threads, with 500 transactions in all | 1; 10 | 2.4–2.7 | 2.8–3.4 | 1.3–1.5 |

The long scan collects 30 MB in one buffer, whose page faults add to the client's cost; FoundationDB's client grew 14.6–16.6 times
in the same workload. Set a byte limit to read such a range in pieces.

### Hot keys

On `hot-range`, CirrusKV commits 3.7–5.8 times as often as FoundationDB with one key for each transaction, and 3.3–4.4 times with two.
[Hot keys, noisy neighbors and overload](contention.md) has those runs.

## Beside the baseline

The baseline, commit 6f39b84, ran after each run of 2ff875f in [the table above](#the-main-job), with the same command.

| Rate | Per server core: 6f39b84 | 2ff875f | Writing p99 (ms): 6f39b84 | 2ff875f |
|---|---|---|---|---|
| 140,000 | 74,432 | 70,735 | 10.1 | 17.4 |
| 170,000 | 50,367; 49,393 | 52,978; 57,659 | 786; 1,114 | 426; 721 |
| 130,000 | 41,108; 42,041 | 46,354; 47,301 | 50; 336 | 39; 58 |
| 100,000 | 34,698 | 36,870; 38,013 | 30 | 48; 57 |
| 80,000 | 28,275 | | 24 | |

The throughput per core differs by -5% to +17% in the six pairs, which is about as much as the runs of one commit differ.

## Costs of features

| Feature | `tenant-mix` per server core, without and with (40 s runs, 8 cores) |
|---|---|
| TLS | 51,920 and 41,560; 48,602 and 41,159; 52,456 and 45,973; 55,494 and 47,196: 12–20% fewer |
| 100,000 tenants in place of 4,000 | 41,901 and 51,993; 57,767 and 65,271. |

An idle controller takes 2% of a core, and an idle storage node 2–3.5%, on a machine that ran other work.

## One 32-core machine

Commit f70272e, clients included, with one disk for all nodes:

```sh
cirruskv local start --directory D --stateless-nodes 7 --log-nodes 3 --storage-nodes 14 \
  --commit-proxies 3 --read-version-proxies 1 -- --memory 4GiB
cirruskv bench -C D/cirruskv.cluster --load-only
MIMALLOC_LARGE_OS_PAGES=1 cirruskv bench -C D/cirruskv.cluster --skip-load --no-audit \
  --processes 17 --clients 16000 --warmup 6 --duration 64
```

One run gave 644,329 transactions/s, with samples between 321,000 and 842,000 and a writing p99 of 262 ms, on a host that withheld CPU
time. **The goal of 1,000,000/s for 5 minutes is missed.** Version 0.1.0 gave 1,084,111/s for 6 s, and 706,839/s for 60 s.

The default `local` layout, in three runs of 6 to 10 s each. The two commits ran on different machines, so small differences mean nothing.

| `cirruskv bench` | 690f78b | f70272e |
|---|---|---|
| `--processes 4 --clients 2000`, transactions/s | 379,408; 420,729; 414,735 | 345,211; 326,724; 350,609 |
| `--processes 10 --clients 6000`, transactions/s | 676,034; 662,565; 671,292 | 708,732; 486,287; 696,817 |
| `--processes 8 --rate 300000 --library libfdb_c.so`, per server core | 45,476; 42,578; 42,635 | 30,556; 38,131; 35,355 |
| The same runs, writing p99 (ms) | 17; 14; 13 | 18; 116; 19 |
| `--load-only`, seconds | 4.1; 3.0; 3.2 | 8.1; 8.3; 7.7 |

[Failure detection](../../docs/design/failure-detection.md#measurements) has the outages after a kill or a pause.

## Large data

### Repair

`benchmarks/repair_benchmark.py --directory D` runs `tenant-mix` on one 32-core AMD EPYC machine, whose one disk serves all logs and storage nodes.
[The slice](slice.md) has the loss of a separate machine. Times run from the kill.

With `--scenario evacuation --duration 230`, nine storage nodes have about 2 GB and `--memory 256MiB` each, and serve 60,000 transactions/s. One is
killed, and an empty one starts 150 s later. No survivor became suspect, and the cluster stayed available. The first two p99 are those of the median second.

| Commit | Slowest transaction | Fully replicated, after a timeout of 30 s | p99 read-only; writing (ms), without moves | During moves | Whole run |
|---|---|---|---|---|---|
| d13a0a6 | 0.51 s | 54 s | 2.1; 4.9 | 2.6; 10.4 | 2.7; 89 |
| a6c66b1 | 0.50 s | 53 s | 2.2; 5.0 | 3.7; 11.4 | 3.7; 137 |

With `--gigabytes 5 --duration 25`, a spare replaces a member at half of the peak load.

| Commit | Rebuild, verification included | Load | p99 read-only; writing (ms), before | With the rebuild |
|---|---|---|---|---|
| d13a0a6, `--settle 10` | 6.2 GB at 215 MB/s | 73,000/s | 100; 303 | 6.1; 180 |
| a6c66b1, `--settle 70` | 6.4 GB at 269 MB/s | 136,000/s | 2.9; 7.7 | 4.1; 65 |

**On this shared disk, a rebuild raises the p99 of writes 8 times.** The disk accepts 1.3 GB/s for 5 s, but slows down for seconds after longer heavy writing. The
logs wait behind that, and pacing reacts only afterwards. Give logs their own disks.

With `--scenario reboot`, a member that was down for 600 s at 5,000 transactions/s caught up in 7 s and copied nothing. The slowest
transaction took 0.53 s, on a machine that other work kept fully loaded.

### Data larger than memory

`tenant-mix` for 60 s in a closed loop, with three storage processes, three logs and one stateless process. Servers and clients
shared 4 cores of a busy machine, which lowers the figures of both systems. The first two rows ran alternately.

| System | Keys and values | Commits/s per server core | Disk bytes per stored byte | Peak resident size of storage |
|---|---|---|---|---|
| FoundationDB, Redwood, `--cache-memory 300MiB` | 1.3 GB (`--keys 4000000`) | 2,892; 2,833; 3,023 | 2.5–3.3 | 1,077–1,257 MiB |
| CirrusKV b57645c, `--memory 300MiB` | The same | 11,073; 12,123; 11,051 | 1.2–1.4 | 271 MiB |
| CirrusKV 2e50b8d, `--memory 256MiB` | 1.4 GB (`--keys 4400000`) | 12,859; 12,088; 12,248 | 1.3–1.6 | 239 MiB |

The ratio is 3.7–4.3. On an idle 8-core machine FoundationDB served 5,834–7,277 per core, and CirrusKV at commit 233d334 served
1.6–2.1 times that; the comparison has not been repeated there. It favors CirrusKV, whose cache misses hit the page cache while
Redwood uses direct I/O. Stored bytes are computed from the workload's mean row size.

### Memory

The peak resident size (`VmHWM`) in MiB, with one replica, while `tenant-mix`, `large-values`, `large-transactions`,
`blind-write`, `bulk-load` and `tenant-mix` ran one after another:

| Node | `--memory` | Before `large-transactions` (10 MB commits) | At the end |
|---|---|---|---|
| Storage | 256 | 201–206 | 213–216 |
| Storage | 1,024 | 986 | 991 |
| All roles | 512 | 442–452 | 492–510 |
| Log; stateless | 256 | 121; 85 | 170; 114 |

The rows with ranges are three runs at commit 5a20f1d, in tmpfs, of 4 s for each workload and without the last one. In the rebuilds above, storage peaked at 1,906 MiB of 2,048.

## Roofline

One small message costs about 7 µs of system calls, and RocksDB about 3 µs to write a row and 6 µs to read a cached one. An
unbatched `tenant-mix` transaction has about five messages, and on average half a written row on each of three replicas, so it
would cost over 40 µs. With full batches, the messages approach zero and these terms remain:

| Term (µs per transaction) | Estimate from microbenchmarks | Idle machine, 220,000/s, best run | Beside FoundationDB, 140,000/s |
|---|---|---|---|
| Proxies, resolver, sequencer | 2.1 | 2.4 | 4.0 |
| Three logs: 2.5 µs for each KiB | 2 | 2.5 | 4.1 |
| Three storage event loops: reads 1.0, applying rows 1.0 | 2 | 4.5 | 11.0 with the next row |
| Three RocksDB engines | 4.5 | 2.6 | |
| Total | 10.6, or 94,000/s per core | 12.0 | 19.1 |

The engines beat their estimate because a row that is overwritten between two batches is written once. The event loops miss
theirs because of cache and TLB misses (`journal/cache-misses.md`), and because the estimate has no system calls. The rest of the
gap is the fixed cost of each batch and wake-up, so it grows as the rate falls: a transaction costs 55 µs at 50,000/s.

## A fleet

[fleet.md](fleet.md) has every run on separate machines. They held **at most 26 GB of data**, not terabytes, and their network is a
user-space tunnel with round trips of 2 to 8 ms.

| Storage nodes, client processes | Run | Result |
|---|---|---|
| 300, 2,000 | 250,000/s for 10 minutes | Held; p99 99 ms read-only and 186 ms writing; 30.0 server cores |
| 300, 2,000 | 1,000,000/s for 17 s | 998,659/s with four resolvers, at a p99 of 2.8 s; about 500,000/s with one |
| 300, 2,000 | 15 losses of a log machine at 250,000/s, without the present overload backoff | Commits resume in 1.06 to 2.07 s; throughput stayed unsteady in 8 |
| 12, 160 | The same with the backoff | Commits resume in 1.03 to 1.25 s, and 90% of the throughput within that second |
| 8, 2 | 31 minutes at 10,000/s beside `hot-range`, with 51 faults and 10 replaced machines among them | No violation; `verify` clean; flat memory and log disk use |
| 1,000, 2,000; **simulated**, commit 41f98f6 | `fleet-large`: 1,000,000/s and a 102 TB shard map, through the loss of a log | 1,001,366/s afterwards; commits resume in 0.93 s |

## Sizing

- Plan for 40,000 `tenant-mix` transactions/s per server core when clients are few and busy, and 8,000 when there are thousands
  of lightly loaded client processes. Storage takes half to two thirds of it.
- With data well beyond `--memory`, plan for 10,000 per core.
- Use few, busy proxies. Add one when its machine passes half of its packet limit: each further proxy lengthens the batch
  interval. A transaction takes about 2 packets at a read version proxy, a commit 2.5 at its proxy, and a read 3 at storage.
- Keep commit proxies at or below half of their peak, because the backlog of a recovery drains through the rest. One peaked at
  58,000 to 72,000 writing transactions/s [on small virtual machines](fleet.md#saturation-of-the-medium-clusters), with up to 285 MB/s of traffic.
- Give the sequencer, commit proxies and logs the steadiest machines. Every commit waits for the slowest of them.
- Plan one resolver for every 250,000 transactions/s at round trips of milliseconds. In `resolver_benchmark` it checks 1.9 to 2.2
  million/s when read versions are 2 ms old, and 0.7 to 0.8 million/s when they are 100 ms old.
- Give each storage node its own disk, with room for three times its data: compaction is lazy. A team refuses growth
  [before the disk is full](../../docs/design/full-disks.md).
- Keep two spare log nodes, and spare storage nodes in two zones.

## Summary of the known costs before 0.4.0

| Cause | Effect |
|---|---|
| [TLS](performance.md#costs-of-features) | 12 to 20% fewer transactions for each core |
| [`libfdb_c.so`](performance.md#clients) in place of the native client | About 3 µs for each transaction. One network thread serves all application threads, unless you [add more](../../docs/client.md#threads). |
| A range read of many megabytes | Its buffer makes the client's cost grow faster than the size. Set a byte limit. |
| [Hot keys](contention.md#hot-keys-beside-foundationdb) | A key admits one commit for each conflict window, at two attempts for each commit. That was 3.3 to 5.8 times FoundationDB's rate. |
| [A neighbor's 10 MB commits](contention.md#noisy-neighbors) | Each delays all later versions while it is copied and synced, so the other tenants' p99 rises 8 times or more. |
| [A rebuild](performance.md#repair) on the disk of a log | The p99 of writes rises 8 times. |

A transaction took about 2 packets at a read version proxy, a commit 2.5 at its proxy, and a read 3 at storage. On small virtual machines, a commit proxy peaked at 58,000 to 72,000 writing transactions/s.
