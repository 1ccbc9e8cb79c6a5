# The disk mix at a p99 of 20 ms

The goal was 12,000 commits for each server core with both p99 at most 20 ms, in three of three runs, and 16,000 at the peak.
[Performance](../docs/performance.md#data-on-disk) has the set-up. All runs here are from an otherwise idle virtual machine with 32 cores.
Unless a section says otherwise, the builds alternated on one dataset, and a run restarted the servers, warmed up for 8 or 9 s and measured for 8 to 12 s.

## Where the time goes

Each cell is µs for each commit, with the system time in parentheses. The limits are [estimates](disk-mix-profile.md#the-profile-beside-the-limit).

| Build | Rate | For each core | p99, read-only/writing (ms) | Stateless | Logs | Storage | TCP segments |
|---|---|---|---|---|---|---|---|
| 357cd744, before | 20,000 | 6,056; 5,965; 5,920 | 10/16; 9/14; 9/16 | 42 (27) | 25 (15) | 100 (46) | 5.6 |
| | 30,000 | 8,135; 8,107; 7,925 | 12/18; 11/18; 19/29 | 30 (18) | 15 (8) | 80 (36) | 4.9 |
| 7c41ebd5, after | 36,000 | 10,489; 11,027; 11,577 | 18/29; 14/22; 13/22 | 19 (9) | 14 (8) | 57 (21) | 2.9 |
| | 40,000 | 10,696; 12,757; 13,717 | 36/53; 13/20; 11/17 | 17 (8) | 12 (6) | 53 (18) | 2.7 |
| Limit | | 31,000 | | 6 together | | 26 | |

In the first runs of 7c41ebd5, the virtual CPUs waited 3.2 s for their host, against 0.3 s in the others.

**No change gained over 6% alone, apart from the clients' deferred wake-ups.** Fewer packets left more clients asleep, and on one machine the sender pays about 12 µs for the interrupt that wakes its receiver.
With paced clients, that took 24% of the stateless node and 12% of storage. My first guess, that the stateless node spins, was wrong: it called `epoll_wait` 2,285 times a second, and never `sched_yield`.
The gain of the deferral therefore needs clients on the servers' machine, as in this benchmark. The fewer packets help everywhere.

Each decision has its own runs: [shared packets](shared-packets.md), [ticks](batch-ticks.md), [wake-ups and allocation](message-costs.md), [the engine](engine-cpu-and-device-time.md) and [cache admission](scan-resistance.md).
Cache admission, the resolver's horizon, the tenant map's pages and four of the engine's five changes were not timed alone on idle hardware.

## Beside the releases

The final commit and 0.4.0 ran alternately, each on a new cluster, for 20 s after 10 s of warm-up. The closed loop came last. 6f39b84 was not timed.

| Build | Rate | For each core | p99 (ms) | Stateless; logs; storage; client (median µs) |
|---|---|---|---|---|
| 7dbde59d | 30,000 | 8,075; 8,107; 8,317 | 15/22; 16/25; 12/21 | 29; 15; 80; 207 |
| 6211a529 | 30,000 | **11,244; 11,194; 10,503** | 12/18; 12/18; 12/19.5 | 21; 14; 55; 173 |
| 6211a529 | 40,000 | 12,106; 12,189; 11,297 | 17/34; 20/38; 100/121 | 17; 12; 53; 160 |
| 7dbde59d | 46,466; 57,382; 49,210 in a closed loop | 11,747; 14,516; 12,491 | 102/116; 82/94; 94/111 | 15; 7; 58; 116 |
| 6211a529 | 55,454; 49,098; 48,579 in a closed loop | 14,021; 12,472; 12,363 | 78/88; 88/104; 94/110 | 15; 7; 58; 124 |

In the third run of 6211a529 the virtual CPUs waited 18 s for their host, and in the others under 1 s. **Both goals are missed.** At 40,000/s the servers take 3.3 to 3.5 of their four cores, and [the tail is the wait for one](engine-cpu-and-device-time.md).
A closed loop already shared its packets, so the peak is unchanged. There, storage takes twice its limit.

In memory, each run had a new cluster from `local start -- --memory 4GiB`, and the three measurements followed each other on it.

| | cebbc8d4 | 7dbde59d | 6211a529 |
|---|---|---|---|
| Peak of `--processes 8 --clients 4000`, 7 s, commits/s | 483,690; 505,447; 513,590 | 487,014; 503,158; 493,032 | 527,409; 484,770; 474,934 |
| The same for each server core | 75,473; 89,018; 89,609 | 87,881; 88,491; 93,659 | 89,935; 88,336; 89,167 |
| A lone client, 3 s, commits/s | 1,380; 1,368; 1,388 | 1,175; 1,341; 1,549 | 1,169; 1,374; 1,551 |
| Its longest gap (ms) | 14-16 | 17-31 | 27-60 |
| `hot-range`, 4 s, commits/s | 18,039; 18,149; 19,205 | 21,917; 18,932; 14,877 | **14,263; 16,068; 13,762** |
| Its longest gap (ms) | 4-6 | 4-54 | 23-39 |

**The hot key's median is 25% below that of 0.4.0.** [Later runs](cost-of-the-last-fixes.md#the-hot-key) did not repeat that on a new cluster. 357cd744 was not in this comparison, so the cause may precede the speed changes.
Among those, the deferred input of proxies and clients is the first suspect, because the simulator does not model it and showed no loss.

## The request interval

These ran at 40,000/s, in the same comparison as 7c41ebd5 above.

| Longest interval | For each core | p99 (ms) | Segments |
|---|---|---|---|
| **5 ms (kept)** | 10,696; 12,757; 13,717 | 36/53; 13/20; 11/17 | 2.7 |
| 4 ms | 11,763; 12,123; 11,420 | 14/22; 13/20; 15/27 | 2.9 |
| 3 ms | 12,112; 11,943; 11,667 | 13/22; 12/20; 12/20 | 3.2 |
| 3 ms, and dependent reads tolerate no delay | 11,138; 12,435; 12,067 | 14/24; 12/21; 12/20 | 3.3 |

The ranges overlap. A shorter interval does not lower the p99, because the CPU time that it costs returns as a wait for a core. An earlier try of this comparison is void: the host took up to half of the CPU time, and 10 of its 24 runs stayed below 25,000/s.

## Rejected

These ran at 40,000/s on 2ac9521d, which had the last row's settings, with bfc1480b.

| Variant | For each core | p99 (ms) | Verdict |
|---|---|---|---|
| None | 11,841; 11,295; 12,022 | 13/21; 15/27; 11/19 | |
| The engine spreads a batch over half of its interval | 11,317; 11,750; 11,252 | 15/26; 12/21; 14/23 | No gain |
| That, and 128 concurrent loads instead of 64 | 11,220; 11,059; 11,143 | 15/25; 13/22; 14/23 | No gain |
| All reads of a client's turn go to one replica | 11,798; 12,235; 11,578 | 13/22; 11/18; 13/21 | 2.6 segments instead of 3.2, but no gain beyond the noise. Each node would have to cache all keys. |

Two clusters at once, on separate cores of one machine, served only 69,000/s together in two of three tries. They shared the disk, so comparisons use one.
