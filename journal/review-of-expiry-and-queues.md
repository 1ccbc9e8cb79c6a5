# Review of expiry and queues

The tester was a model that had written none of this code. It took the promises from the manual, and used the Python binding and the binaries of c69fe133, on four cores of a loaded machine.
It found no loss and no wrong answer, one undocumented behavior, and two changed tests that had lost coverage. The scripts are not kept.

## Recorded histories

Clients recorded each commit with its versionstamp and times, each read with its version, and all changes of a feed. A separate model replayed that record. Ten writers shared 120 keys, with
times to live from 1 ms to 1 h, plain sets, clears and four atomic operations; a fifth of the transactions had no write conflict ranges. Ten consumers shared a queue with others that were killed or paused while they held claims.

The faults were kills, and pauses of 1 to 6 s, of one or two storage nodes, logs, coordinators, commit proxies or the sequencer. Each run also killed and paused all nodes once, and `verify` found equal replicas after it.
An earlier run lost its record to a defect of the recorder. With altered times to live, a removed change, and a repeated and a missing item, the check reported each of them.

| Promise | 18 nodes, 18 faults | 5 combined nodes, 17 faults |
|---|---|---|
| The feed has each acknowledged write once, in order; other changes are clears of due keys | 66,476 changes | 61,262, with **one clear of an absent key** |
| No clear is seen before the commit's start plus its time to live | 7,586 clears, at least 103 ms later | 6,854, at least 103 ms later |
| A set that follows the deadline but precedes the clear keeps the key | 4,702 | 4,714 |
| Delay of expiry outside faults: median, p99, maximum | 0.15, 0.36, 0.46 s | 0.15, 0.28, 0.45 s |
| The same for the whole run, with the times in which nothing commits | 0.16, 0.96, 2.39 s | 0.16, 2.02, 6.25 s; all nodes were paused for 6 s |
| An atomic operation keeps the deadline of its key | 10,912 | 10,105 |
| Values of 100,000 bytes with a time to live | 282 | 288 |
| Point, range and `ttl_ms/` reads equal the replay; most written values were the deadline header or a part of it | 33,674 transactions | 29,462 |
| A watched key goes no earlier than its renewed deadline, and the watch fires only then | 409 keys | 375 |
| A clone under load equals its version, and loses exactly its due keys after `resume-expiry` | 92 rows, then 33 | 96, then 39 |
| Each item is taken exactly once | 13,832 | 12,299 |
| A claimed row exists at the read version, and an empty result means an empty range | 12,351 reads, 2,158 empty | 11,484, 2,201 empty |

**The clear of an absent key** followed a client's clear. A clear without a write conflict range does not abort a sweep, by design, which the manual now says.
In a race of 1,920 clears of each kind, 48 without a conflict range were followed by a second clear, and none with one. No data changes, because any write that creates the key aborts the sweep.

## Single cases, on three nodes

| Case | Result |
|---|---|
| 500,000 keys due at once, after a kill of all nodes, and with a kill of one meanwhile | They were gone after 30 s. All 2,864 keys renewed meanwhile and 1,000 other rows stayed. Another tenant's keys went within 0.24 s. |
| An import of that tenant after the deadline, and a kill of all nodes | It kept all rows until `resume-expiry`. A value of 100,000 bytes kept its deadline. |
| A consumer is killed, or paused, with the only item | Another has it after 0.01 s, or 2.0 s. The commit of a consumer whose item was taken meanwhile conflicts. |
| A locked tenant; a reader of an expiring key; versionstamps or appends at the header and size limits; claims in both directions and beyond 1,000 rows | As documented |
| About 40 malformed or extreme option values and special keys | Each got an error or the documented result. The limit of 100 years is in years of 365 days. |

Wrong clocks, TLS, a queue that spans teams, quotas, full disks and other bindings were not tested.

## Strictness of the changed tests

The first versions of the first two tests were never committed, so those verdicts rest on their description in [expiry.md](expiry.md#wrong-guesses). Only the example's test was run.

| Test | Verdict |
|---|---|
| `AMassExpiryIsPacedAndDelaysNoOtherTenant` | As strict. The documented pace is per node, the limit is unchanged, and on one team the neighbor always shares the sweeper. |
| `AnOutageCountsAndAClockThatRestartsWrongDoesNot` | As strict about expiry. The first version expected commits that are not promised. `ItWaitsWhileTheAnsweringClocksLeaveTheMedianUncertain` has a silent coordinator, but no test of the two has one after a restart. |
| `ARenewalMayLengthenOrShortenIt` | Stricter |
| `test_sessions_expire_unless_renewed` | **Weaker, and fixed.** It renewed in the transaction that created the session, and did not check that the idle session lasts. It passed with an example that expires 990 ms early, and with one that ignores the renewal of a committed session. Both fail it now. |
| `InterruptedRebuild.*` at ca80d125 | The assertions are the same, on both engines, but **the crash is earlier**, before the tables are complete. A transfer that has all tables and `CURRENT`, and lacks only its last file, is not tested at that commit. |
| `DirectoryWithTheRowsOfBothEnginesIsCorruptAndKeepsBothCopies` | Stricter for two copies with rows: it uses both openers and reads the rows back. It no longer compares file names, and an empty native engine is now valid. |

By reading, not reproduced: at 12cf1ad4, `has_native_rows` takes any error of the open or the scan for "no rows". A read error would then let a conversion delete a native copy beside RocksDB files.
