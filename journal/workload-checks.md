# How the workloads check their answers

## Problem

Two kinds of traffic need checks. The simulator runs tens of transactions a second and can afford an
exact model. The benchmark aims at a million a second from several processes, with about 2 µs for
generating and checking each one, and must run unchanged on FoundationDB.

## The simulator: replay on a serial model

The store reports each commit's versionstamp, so no search for a serial order is needed. The checker
sorts the commits, sweeps one `std::map` per tenant through them, and evaluates each read when the
sweep reaches its read version. A transaction's own writes go through an undo log. The same
evaluation at the commit position checks serializability by value, without copying the client's
rules for conflict ranges. Explicit conflict ranges have no values, so they get a range check too.

Resolving the outcome of an attempt whose client crashed:

| Option | Verdict |
|---|---|
| Try both outcomes | Exponential in the number of unknown attempts, and the position is unknown too. |
| A marker key named by the attempt, with a versionstamped value | A repeated commit overwrites its own evidence. |
| A marker key named by the versionstamp (chosen) | A repeated commit leaves two. |

Markers of acknowledged commits are cleared by the next writer, or range reads would grow through
the run. That could hide a lost commit whose writes are all overwritten, so each writer also adds a
random number to one key. The markers sit in the middle of the key space: at the end they would have
shielded the end of the tenant from every selector.

A tenant must be empty to be deleted, so the transaction that empties it has no marker. If its
client crashes during that commit, the tenant is not checked from there on.

## The benchmark: two bounds for each key

| Option | Verdict |
|---|---|
| Record the history and check afterwards | About 60 bytes for each attempt; kept for `list-append` only. |
| The highest acknowledged sequence number for each key | Misses a lost update, where two commits write the same number, and a repeated commit. |
| Count acknowledged and submitted increments (chosen) | 8 bytes for each key. Both cases break a bound, and a crashed client only widens the interval. |

The bounds are in an anonymous shared mapping made before the fork, so FoundationDB's many client
processes get the same cross-client staleness check as threads would.

Across machines there is no shared memory. Writes are uniform, so giving each partition the keys
whose number is its index modulo the count changes no key's write rate, and keeps the bounds exact
for the writer. A partition learns a key's number from its first read, so it starts without a scan.

## Evidence that the checks can fail

`tests/unit/workloads` runs the workloads on an in-memory store that loses commits, applies part of
one, applies an aborted one, misses a conflict, serves an old snapshot, flips a bit or skips a row.
`tenant-mix` reports all seven. The serial-model checker is given 13 bad histories.

## Mistakes and findings

- The first run of `random-operations` failed 25 of 28 seeds on `has_more` at a byte limit. The first
  guess was that the model and the client counted a row's bytes differently. They did (the client
  counts length prefixes), but with that corrected the same 25 failed: the client tested its limit
  after moving the rows out of the scan. The model treats the limit as exact, not as a hint.
- Simulated audits of `list-append` and `wide-clear` never finished in some seeds with a 1 s read
  window and tiny replies. The likely cause was one read of thousands of rows that outlived the
  window on every retry; simulated audits now read 20 rows at a time.
- `disk_full` is a permanent error that simulated faults cause for a while, so workloads wait it out.
- FoundationDB's tenant handle remembers that its tenant did not exist when it was opened. Opening
  all handles before creating the tenants failed with `tenant_not_found`; they now open on first use.

## A final read longer than the read window

In seed 5206112 at 4bebc6d, the final read of `random-operations` visited the tiny shards of one tenant one after another, and
always took longer than that seed's read window of 0.5 s. `transaction_too_old` is the specified answer, so the check was wrong.
It now covers the same keys, in the same single transaction, with up to 16 concurrent reads.

Seed 83046103 at 8874421 still failed that way; its permanent one-way partition, the first suspect, played no part. The 16 reads were
split at the keys of `set` mutations, so one read got all markers, of which failed transactions had left over 100. At one row for each
reply and 4.5 ms for each round trip, it outlasted the window of 0.5 s. After three retries the check now lists the stored keys in short
transactions, and splits the reads so that none has more than a 16th of the rows. The checked read is still one transaction over all keys,
with the same deadline. The seed then passes with the same 6,321 commits. Test: `FinalReads.SplitCoversAllKeysAndBoundsTheRowsOfEachRead`.

The audit of a queue had the same flaw. With 64-byte replies, a slow network and a read window of 0.5 s forced, 1 of 2,294 seeds never
finished reading its queue. After `transaction_too_old` the audit now reads pages in separate transactions, and accepts them once
two passes are equal. It checks the same rows in the same way. Test: `TrafficTest.AuditsAQueueThatOutlastsTheReadWindow`.
