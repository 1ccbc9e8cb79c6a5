# Bounding the work of a request on a storage node

## The problem

Limits counted bytes and requests, and a storage node's work followed the data that a request touched. 100,000 appends to one key stored
100,000 whole values and killed all three replicas. 500 clears of one range visited 2 million deleted rows each. Each mutation of a
watched key visited all its watches. One request for split points bisected a whole shard in one disk job, and a tenant could hold all 16 permits.

## Atomic operations

One 2 MB commit can append to 100,000 values of 100 kB: 10 GB of results at one version, and a batch holds whole versions.

| Option | Outcome |
|---|---|
| Refuse many appends at admission | Not built: FoundationDB accepts them, and `byte_max` on cold values would still read 10 GB. |
| Operands in memory, applied while the batch is written | Not built: one batch would write 10 GB, and all tenants' persistence would wait. |
| Operands under private keys, applied later at a pace | Not built: the backlog has no bound that spares the other tenants. |
| Operands in memory and as RocksDB merge operands | Chosen. |

Merges brought four problems:

- They are not idempotent, so a read that races with a batch must know which state it saw. It reads the version marker before and after, only
  while a batch with operands is in flight.
- A merge in RocksDB 7.8 cannot delete, and `compare_and_clear` must. Hence `kAbsentValue`.
- A key's operands could gather for days before a compaction meets their base. The batch writer applies them with a probability proportional to their size.
- That writer missed a range clear of the same batch. The contract test showed it, and my first guess was that the row table never produces
  such a batch. An assertion in the row table's model refuted that, one commit too late. `EngineBatch` now resolves those merges.

Not measured: what operands in several tables add to a cold read, against the read that each cold atomic operation saves.

## Clears

A queue of deferred clears would still visit each row once for each clear, and add a revision to each. The overlay (`WideClears`) costs three
map entries for a clear, and a batch visits each covered row once. A persistent tree would answer old versions in logarithmic time, but copies a
path of keys of up to 10 kB for each version; the linear search over versions is charged to the reader instead.

At first, scans recorded no empty spans under the overlay. After 2,000 clears of 1,000 rows, 32 threads then finished 32 scans, the slowest in 22.5 s.
With the spans they finish 28,057 in 10 s.

## Split points

Short jobs in rotation protected the other tenants, but a queue of requests outlasts the 1.5 s after which a client abandons one. So a node refuses
what it cannot start at once. 2,457 points on 230 MB take 0.2 to 0.35 s.

A team finishes about three such calls a second, with one thread or eight. With 64 threads no call finished in 15 s, with or without the client's resend
of a refused shard. Probably they advance together, one shard at a time, and need about 20 s; that is not confirmed.

## Results

Nine processes on one shared 32-core machine, at a load average of 50 to 170; one run each unless a range is given. The figure is the slowest
transaction of another tenant on the same team.

| Request | Before | After |
|---|---|---|
| 100,000 appends to one key | All replicas exceed 3 GiB | 171 ms; 97 MiB |
| One append to each of 10,000 values of 99 kB, 512 MiB | The run ended in a 120 s timeout | 112 ms; 363 MiB |
| 100,000 additions to cold keys, 256 MiB | 944 ms | 418 ms |
| 500 clears of 2 million rows | 15.6 s | 919 ms |
| 99,000 clears of 19 rows in one commit | Not measured | 655, 1,881 and 2,612 ms; the first began 3 s after the bulk load, the others at once |
| 32 threads scan 2 million cleared rows | 1,080 ms | 76 ms |
| 100,000 additions to a key with 99,000 watches | 9.1 s | 131 ms |
| 64 threads request split points | 9.4 to 15 s | 54 to 59 ms |
