# Protecting quiet tenants

## Problem

The first design had a fair queue at the commit proxy and backpressure from the rate limiter. Beside a
bulk loader, `tenant-mix` at 30,000/s reached only 18,000/s, with a p99 of 1.6 s; beside 10 MB commits,
3.2 s (one run each). A fair queue orders the entrance, but the loader's backlog formed behind it, in the
storage stream that every read waits for. The rate limiter sees a lag only above 250 ms, and its three
reporting hops add up to 600 ms.

## Options

| Option | Result |
|---|---|
| A faster rate limiter | Not built. It must see a lag before it acts, and by then the p99 has more than doubled. |
| A window of unapplied bytes for all commits of a tenant | Built, and withdrawn: at high latency it throttled an ordinary busy tenant into a collapse (see `bugs-commit.md`). |
| The window for commits of 16 KiB or more, with a pause as long as each commit | Chosen. The rate limiter remains for lag that many tenants cause together. |

## Measurements

A default `local` cluster on a quiet 32-core machine; three runs of 3 s.
`cirruskv bench --keys 300000 --rate 30000 --neighbor NAME`, p99 of the quiet tenants in ms:

| Neighbor | Its commits/s | Reads | Writes |
|---|---|---|---|
| None | | 1.4, 1.4, 5.9 | 4.0, 4.1, 7.3 |
| `hot-range` | 12,233-14,757 | 1.3, 1.7, 7.4 | 4.1, 4.5, 10.0 |
| `reverse-scan` | 476-558 | 5.9, 6.6, 7.2 | 10.2, 10.8, 10.9 |
| `bulk-load` | 49-110 | 3.1, 3.4, 11.0 | 7.9, 13.6, 14.7 |
| `read-modify-write`, one tenant, 2,000 clients | 81,639-122,474 | 6.7, 9.0, 34.8 | 39.9, 41.0, 52.2 |
| `large-transactions` | 3.7-4.7 | 56, 106, 128 | 145, 184, 291 |

Only the hot range leaves the p99 within twice its base. A flood of small commits is limited only by its
place in the fair queue, so it fills the batches and brings pacing to its maximum. A 10 MB commit cannot
be divided, and holds the version chain while it is copied and synced; about 60% of the proxy's time for
it was page faults and their release, mostly in connection buffers that grow by doubling.

## Overload

| Load | Commits/s | Note |
|---|---|---|
| `tenant-mix`, 4,000 clients in 8 processes | 616,337-705,684 | Proxies, resolver and sequencer: 2.1-2.6 us per transaction. |
| The same at `--rate 2000000 --clients 30000` | 487,896-657,050 | 100%, 89% and 79% of the run before it; no recovery. |
| `--rate 150000` right afterwards | 149,594-149,984 | Write p99 9.3-12.0 ms, against 8.8-9.0 ms on a fresh cluster. |
| `hot-range`, one key: 50, 2,000, 10,000 clients | 13,920-15,184; 21,611-22,284; 22,423-23,054 | With 50 clients pacing stayed on, so the contention threshold was lowered from 16 held replies to 4. |
| The same with `--retry-immediately` | 13,278-13,849; 22,249-22,626; 22,890-23,467 | Without priority the p99 doubles; at 10,000 clients some had no commit in 3 s. |
| `hot-range --redraw-keys` | 17,340-17,880 | 2.53 attempts per commit. |
| `queue`, 1,000 producers and 1,000 consumers | 1,255-1,288 | 2.0 attempts per commit: one dequeue per conflict window. |

## Floods, scans and the pause

The tables above let the neighbor's clients share cores with everything else. From here on, `benchmarks/contention.py` gives
the servers 20 cores, and each group of clients 6. Each row is one run: the quiet tenants' p99 for reads and writes in ms,
first alone and then beside the neighbor. The rows marked * ran on a host with other load, one after another on one cluster.

| Neighbor | Variant | Alone | Beside it | Its commits/s |
|---|---|---|---|---|
| Flood * | Fair queue only | 4.2, 8.8 | 40.4, 82.9 | 47,755 |
| Flood * | A dominant tenant has a 256 KiB window, and does not raise pacing | 5.3, 11.9 | 4.8, 12.7 | 35,018 |
| Flood * | The same with 64 KiB | 3.5, 8.6 | 4.0, 10.9 | 29,052 |
| Flood | The same with 128 KiB | 1.5, 5.3 | 10.1, 12.9 | 29,034 |
| `bulk-load` | 128 KiB, pause as long as the commit | 1.6, 6.1 | 9.7, 14.0 | 147 |
| `bulk-load` | 128 KiB, pause three times as long (chosen) | 1.6, 4.4 | 2.5, 6.7 | 123 |
| `reverse-scan` | Replies of 256 KiB (chosen) | 1.7, 4.9 | 2.3, 4.6 | 464 |
| `reverse-scan` | Replies of 32 KiB beside other tenants | 1.6, 4.6 | 2.6, 6.1 | 236 |

- The window for all commits had collapsed a busy but ordinary tenant. It now applies only to a tenant with more bytes than
  all others together, and never limits it below their rate. A majority vote finds that tenant without a table lookup.
- A throttled tenant's rate falls, so it first lost its dominance and burst through: 260 commits/s in a test that expected 80.
  It now stays dominant while it has more than a window outstanding.
- Smaller range replies were a wrong guess. The scanner had seemed harmful because it shared cores with the quiet clients,
  and later because it ran while storage still persisted the previous neighbor's data. They halved the scanner and gained
  nothing. They are in the commit "Protect quiet tenants from floods, scans and spanning retries".
- A wide clear still blocks its team for each cached row. Applying it lazily was rejected on paper: expiry, persistence and
  rollback all rely on changes being recorded in version order.

## A burst of 10 MB commits

Twenty-four writers overfill the 64 MiB queue. A refused commit came back after a few milliseconds, and the proxy spent its
time receiving commits that it would refuse. Holding each refusal until as many bytes have left the queue changed this, on 8
shared cores, one run each:

| Variant | Goodput against 4 writers | Attempts per commit |
|---|---|---|
| Refuse at once | 48% (51% on 32 cores) | 15.7 (10.8) |
| Hold the refusal (chosen) | 79% | 2.5 |

## A flood that bypassed the window

Seed 11000398 at 5e1b44e, one of 26,514, kept the victim of `tenant_flood` waiting for over 2 s. The flood's client visited three
proxies in bursts. Each proxy needed two periods of 20 ms to find it dominant, and forgot that after one quiet period, so 2.7 MB
passed in 0.7 s. The seed's storage nodes applied only 0.7 MB/s, and the rate limiter reacts no sooner than 450 ms.

To measure fixes, a temporary build drew only storage nodes with at most 256 KiB of memory, and only the flood of 1,000-byte writes.

| Change, each added to the previous | Seeds whose victim took 1 s or more |
|---|---|
| None | 17 of 320 |
| Dominance lasts 1 s | 14 of 320 |
| The threshold follows `min_bulk_window_bytes`, and the simulator scales that option down with the storage memory | 5 of 1,500 |
| A clear lead ends a period early | 2 of 1,500 |

The second step changes no default. It is needed because the default window, 128 KiB, is the whole memory of such a node. The
check's limit and workload are unchanged. The last two failures remain open. In three that were examined before the last step,
slowed disks held storage near 170 KB/s, so the bytes admitted before any detection took over 1 s to apply.

## Open after the first measurements

- Beside a flood or a loader, some runs have a quiet p99 near 8 ms while the p50 moves by a fifth or less. That points to a few stalls,
  not to queueing, and their source has not been found. The scanner's two bad runs coincided with other load on the host.
- The longer pause cost the hot range more than estimated: 19,621/s beside other tenants before it, and 13,365/s after. Its aborted attempts
  count against its window. Exempting them was not tried.
- The first overload runs used 8 client processes, which were probably the bottleneck, and gave 84% and 96%. With 12 processes and a
  smaller cluster, goodput exceeds the closed-loop peak, presumably because batches grow.

The recoveries during bursts of 10 MB commits are in `overloaded-disks.md`.

## The stalls behind the p99

A temporary build logged each event-loop turn above 2 ms with its CPU time, and the benchmark gained a control: the quiet load alone again,
after the neighbor. The control's read p99 was 2.4-3.6 ms against 1.4 ms at the start, so a part of the rise needs no running neighbor. The first run on
a new virtual machine also had about 70 storage turns of 8 ms in 6 s that later runs lacked; I suspect the first touch of its memory. Three causes
were ours:

| Evidence | Cause | Change |
|---|---|---|
| Beside `bulk-load`, a read p99 of 1,294, 3.2 and 68 ms | The loader's clear of a million cached rows stopped its team's stream. The 1,294 ms were not traced further. | The clear finishes in the background. The next three runs, of 12 s, had 2.9, 3.1 and 3.2 ms. |
| Resolver turns of 3-8 ms, about one a second | One pass discarded the old writes of all 4,000 tenants. | Each batch visits its share of the tenants. Beside the loader, 3-5 such turns in 6 s became 2-3 in 12 s. |
| 56-82 log turns of about 2 ms in 12 s beside the loader | Probably the allocator, which returned pages after 100 ms and faulted them in again | 10 s on a node below a quarter of its memory. One pair on a busy machine had 95 and 20 turns above 1 ms. |

A lazy clear had been rejected because expiry and rollback need changes in version order. They still get that. The range is recorded once,
at its version, and the rows that the background task marks later go to a second queue that expires with it. Reads pass through an overlay
meanwhile. I first planned to insert those changes into the middle of the main queue, but a reload of the cleared range would have made that quadratic.
The row table's model test now defers clears at random.

## What remains

- The bulk loader is at the limit: 1.6, 2.0 and 6.8 times the read p99 in the final runs. The last was not traced.
- The cost without contention came out at 3.7% in 12 pairs, against 2.1% in 6 earlier ones. It was not broken down.
