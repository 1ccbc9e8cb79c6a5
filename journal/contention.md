# Scheduling retries on hot keys

## Problem

With 2,000 clients on 50 keys, backoff leaves keys idle while their clients sleep, and the unlucky
clients sleep for seconds. Retrying at once is worse: 50 to 69 attempts per commit, at 2,900 to 4,100
commits/s.

## Options

`cirruskv bench --workload hot-range --keys-per-write K --duration 3` on a default `local` cluster, a
quiet 32-core machine; ranges of three alternating runs. The 3 s runs cap the p99 of the backoff rows.
Variants were selected by patching the options `max_held_replies`, `do_retries_go_first`,
`do_reservations_block` and `does_abort_early`, and by restoring the client's exponential backoff.

| Variant | One key: commits/s | Attempts | p99, ms | Two keys: commits/s | Attempts | p99, ms |
|---|---|---|---|---|---|---|
| Backoff | 12,994-14,435 | 3.13-3.19 | 2,294-2,392 | 6,125-6,302 | 4.04-4.10 | 3,047-3,113 |
| Backoff, retries first in a batch | 14,225-14,591 | 3.80-3.84 | 2,228-2,261 | 5,867-6,193 | 4.57-4.59 | 3,047-3,146 |
| Backoff, early abort at the proxy | 13,154-14,320 | 3.17-3.23 | 2,261-2,359 | 5,997-6,133 | 4.08-4.10 | 3,113-3,178 |
| Held replies | 22,444-23,034 | 1.99 | 291-393 | 8,566-9,497 | 2.16 | 463-508 |
| Held replies, blocking reservations | 21,531-22,678 | 1.99 | 319-336 | 8,237-9,486 | 2.10 | 422-590 |
| The same, retries first (chosen) | 20,931-22,864 | 1.99 | 254-319 | 8,967-9,840 | 2.05 | 393-479 |
| The same, early abort | 21,566-22,047 | 1.99 | 242-291 | 9,491-9,986 | 2.05 | 369-422 |
| Chosen, minimum batch intervals of 100 and 30 us | 22,015-24,721 | 1.99 | 242-283 | 9,625-10,752 | 2.04 | 377-397 |

Held replies give nearly all of the gain. Reservations and reordering gain no throughput, but take two
keys from 2.16 attempts to 2.05 and trim the tail; uncontended, they cost one emptiness test and one
comparison per transaction. Early abort overlaps the range without it, and would hash every written key
on the main path, so it was removed. It is in the commit "Pace batches by load, and add early abort for
measurement". Shorter batch intervals now apply while a proxy holds several replies and aborts a fifth of its traffic.

## Details that mattered

- A reservation that blocks every first attempt would abort its own holder when that client retries with
  a new transaction, and would abort a fresh transaction after an application's one deliberate conflict.
  So it blocks only when the holder has already retried once under the same id.
- Locks are the keys that a transaction both reads and writes. Locking all reads would serialize every
  transaction that reads one shared configuration key.
- The verdict cannot wait for the keys, because later batches, the holder's retry included, wait for it.

## Shortening the conflict window

Each key commits once per window, so the rate is 50 keys divided by the window. A retry crossed 17 serial hops: the reply,
four for its read version, two for its read, and ten to commit. Pacing was the first suspect, and was wrong: every hop
costs about 1.5 times its unloaded time, and no setting changed that.

`benchmarks/contention.py --scenario hot-range --duration 2` on a 32-core machine, with 20 cores for the servers. The first
two rows alternated; each of the others is one run, on top of the second.

| Variant | One key: commits/s | p99, ms | Two keys: commits/s | p99, ms |
|---|---|---|---|---|
| The reply waits for the conflicting commit | 19,337; 22,485; 21,857 | 287; 252; 307 | 9,036; 10,956; 10,598 | 467; 348; 373 |
| Early reply, read version fetched meanwhile (chosen) | 23,699; 26,207; 25,550 | 215; 221; 250 | 12,027; 12,647; 12,499 | 307; 283; 311 |
| No minimum batch interval | 25,432 | 199 | 12,562 | 295 |
| 8 read version requests in flight for each client, not 2 | 26,179 | 203 | 12,661 | 291 |
| Both of those | 24,014 | 320 | 11,915 | 299 |
| All stateless roles in one process | 24,636 | 219 | 12,066 | 307 |

The early reply gains 17-23% with one key and 15-33% with two. It keeps the read version current, because the retry still
requests one after it begins; it only reads at the higher of that and the conflicting commit. The wait belongs to the
tenant in the client, not to the transaction: a retry without `on_error` then honours it too, and other tenants of the
process do not pay for it. It is used only under contention, since it also delays that tenant's read-only transactions.

An earlier series of runs on a host with other load also tried one or two batches in flight, a longer interval and unpaced
log streams. Its runs of one variant differed by more than the variants did (9,000 to 16,000/s), so it shows nothing.

A profile showed a second cost. Every 200 ms, storage searched each changed row from its newest revision for the one that
had expired: for a hot key, five seconds of revisions. It took 4.5% of eight cores, or 12% of each replica's event loop, in
stalls that every tenant of the team shared. A change now points at its revision. Its gain alone was not separated from the
noise of that machine.

## Polling

With every hop 1.5 times slower than unloaded and no node busy, the next suspect was the wake-up of idle virtual cores. A temporary build
made every event loop poll for 200 us, with `sched_yield` between polls, before it slept. Alternating runs of 2 s on an idle 32-core machine:

| Variant | One key: commits/s | p99, ms | Two keys: commits/s | p99, ms | Unloaded window, ms |
|---|---|---|---|---|---|
| Sleep at once | 25,354; 25,860; 28,293 | 209; 217; 201 | 12,790; 13,024; 13,344 | 307; 287; 270 | 1.34; 1.42; 1.44 |
| Always poll | 41,611; 41,471; 34,874 | 172; 139; 205 | 19,147; 20,042; 22,293 | 211; 221; 186 | 1.14; 1.18; 1.09 |
| Poll under contention (chosen; a later series of 3 s) | 39,603; 41,666; 37,326 | 172; 145; 172 | 18,439; 20,171; 17,776 | 229; 209; 248 | 1.47; 1.34; 1.58 |

Polling always would spend a core for each node at any moderate load. The proxy's existing contention flag now travels with the batch
instead. An instrumented build counted no polling turn in `tenant-mix`, from 2,000/s to three times the peak, and its CPU time for each
transaction did not change (0.3% less in 12 pairs, with a standard error of 1.0%). With 10 processes on 5 cores, two pairs of runs gained
19% and 34% with one key. Only 200 us was tried.

The p99 is about four times the mean, because random keys give the queues a roughly exponential length. Delaying the replies of lucky
transactions would shorten the queues and so the p99. I did not build it: it adds latency to commits that have succeeded.

## Retries without `on_error`

Such a retry is a new transaction, and lost its position whenever a first attempt overtook it. The resolver cannot recognize
it: an overtaken holder and a first attempt from the same process look alike. The client can, since an application discards
one transaction and starts the next. With the inherited identity, the slowest of 10,000 such clients made 4 commits in 2 s
against a median of 5; before, it made 1 in 10 s.

## Few clients

Fifty clients cannot keep fifty keys busy. They choose keys at random, so even with no wasted attempt about half of the keys
are idle (a closed network of N clients and K servers has a utilization of N / (N + K - 1)). They reach 80% of the best
rate only if the window at 2,000 clients is at least 1.6 times theirs, so each gain at 2,000 clients lowers this ratio.

## The head of a queue

`--scenario queue-head` found three defects, none of them RocksDB's tombstones:

| Finding | Cause | Change |
|---|---|---|
| Dequeues of 1,000 items slowed down with each one. | Loads above 128 rows bypass the cache, so each dequeue loaded and skipped all rows deleted since the last engine batch. | A load counts only the rows that the scan returns. |
| After 10 million dequeues a head read took 3.2 ms, against 0.14 ms. | One request for each emptied shard; shards merge only after compaction. | Adjacent shards of one team are located as one. |
| Two storage nodes stopped for good. | See `bugs-commit.md`. | |

## Reading before the conflicting write commits

With 20 ms for each hop, the simulator showed a hand-over of 10.00 hops: two for the early reply, four for the read version, two for the
read and two for the commit. The retry now reads at the version of the early reply at once, as a first read. That version may never commit,
but the validation of first reads accepts a result only if the range has no write between it and the read version.

| | Before | After |
|---|---|---|
| Simulated hops of a hand-over | 10.00 | 8.47 |
| Simulated, two of 50 keys, 2,000 clients in 50 processes, 1 ms hops, no CPU cost | 2,306/s, p99 2.53 s | 2,929/s, p99 2.05 s |
| The same in 3 processes | 2,203/s, p99 2.36 s | 2,625/s, p99 1.81 s |

Eight hops and 25 pairs allow 3,125/s, so little is left without removing hops. The client also keeps the higher version when early replies
of two proxies cross. With constant latencies that changed no figure.

With 3 processes, a retry's read version request waited for the client's limit of batches in flight. It now goes at once. Together with
other changes of the commit path that arrived meanwhile, the simulation then gave 7.63 hops, and 3,267/s and 3,289/s with 3 and 50 processes.

On one real machine the gain was lost in the noise of a load average near 90. Alternating clients on one cluster made 4,644, 3,371 and 4,091
commits/s without these changes, and 3,721, 4,442 and 4,332 with them. An earlier series with only the first change gave 2,589, 2,862 and 3,706
against 2,617, 2,252 and 4,139.

## Not built

- Sending the read version with the held reply saves as much as the early reply, but the retry could
  then miss a commit acknowledged before it began.
- Releasing the next waiter one turn early would take its read version out of the window, which leaves about six hops. Its attempt
  would have to wait for a second message that names its turn.

## Readers of hot keys

An independent check by a model found that a transaction starves if it reads hot keys that it does not write: 49 attempts and 25 s, with 12 threads on six keys.
Version 0.1.0 has the same defect. From its fifth conflict, such a transaction now reserves the span of its reads, under one lock for each tenant.

In one run each on a loaded machine, the worst transaction went from 40 attempts and 18.7 s to 8 attempts and 2.2 s. All commits fell from 5,431 to 3,901
in 25 s, though the machine was busier. `queue` stayed at 247/s.

The first version aborted every other writer of the span, also one with more conflicts. Clients that back off then aborted each other forever, in one seed of about 300.
It also reserved one span from the first read to the last, which cut an uncontended writer between them to a quarter of its rate. Up to eight reads now
have a span each.
