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

## Not built

- Sending the read version with the held reply saves the read version's four hops, but the retry could
  then miss a commit acknowledged before it began.
- Reading at a resolved version that is not yet durable takes the log sync out of the window, but shows
  applications data that a recovery may discard.
- Releasing a waiter before the sync, and holding its read version at the sequencer, gains nothing unless
  the request names its version: it would wait for the newest batch instead.
