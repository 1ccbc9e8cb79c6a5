# Review of moved rows, the engine conversion, feeds, expiry and queues

The tester was a model that had written none of this code. Each cluster below ran once, on four cores of a loaded machine.

## Defects, all fixed

| Symptom | Cause | Change | Test, seen to fail without it |
|---|---|---|---|
| A directory with a copy in each engine opened as the RocksDB copy, and the start of a conversion would delete the native one. | The opener ignored native files beside RocksDB without a conversion state. The test that had refused this was deleted, and neither successor covered it. | The directory is corrupt if the native engine has a row. | `DirectoryWithTheRowsOfBothEnginesIsCorruptAndKeepsBothCopies` |
| A restart of the source late in a continuation left its ranges unavailable until a second `recover`. | `salvage_timeout` ran from the start of the salvage. | Each request for a continuation renews it. | `ContinuedRows.HaveEachMutationOfAChainOnce` |
| `restore` seed 112 at 81be83ae: a listed loss included rows that present disks held. | A range had moved to a team whose copies preceded the move. Its only rows were in an old copy of the source team, and their continuation in a retired generation. Both teams had passed that generation, so its logs were quarantined. | After a forced recovery, such logs wait until each team has passed it. If a team is outdated, the stranded copies of the others count for a reinstatement. | `OldCopyOfAMovedRangeReadsTheRetiredGeneration`, which needs both parts |

After the last change, 1,500 `restore`, 300 `lost-disks` and 150 `disaster` seeds passed.

## Moved rows

Reading found no mutation that is applied twice or skipped. `ContinuedRows` adds a chain and a cycle over three teams, with one and two log groups, appends, additions and range clears,
and ever later crashes of the source or the distributor. With a seeded bug that records only the last batch, it finds the repeated appends.

## Strictness of the changed tests

| Test | Verdict |
|---|---|
| `ReplayedDeletion.*` | Stricter: they require an empty list of losses, and check more rows. |
| `PresentDisks` | Stricter, with one exemption: a write after a range's return no longer counts if another log group lacks the versions in which the range was elsewhere. No plan could continue that range. |
| `HalfConvertedCopyWithoutOneEngineIsCorruptAndKeepsItsTables`, `EnginesOfDifferentAgesAreCorrupt` | Weaker than the deleted test; see above. The second now checks that the tables remain. The new test reads both copies back instead of comparing file names, because an opening of RocksDB replaces its manifest. |

## Recorded histories

Python clients recorded each commit with its versionstamp, each read with its version, and all that two subscribers of one feed received. The check replayed the commits in version order.

| Promise | Check |
|---|---|
| A feed has each change once, in order, and no other | Both subscribers have the same sequence. It equals the recorded commits, plus clears of keys with a deadline. |
| Reads are strictly serializable; a conversion changes no row | Each read equals the replay at its version, which covers all earlier acknowledgments. So does a final scan. Two of the writers appended to four random old rows in each commit. |
| No key expires early; a renewal keeps it; atomic operations keep its deadline | No subscriber or reader sees the clear before the last set's start plus its time to live. A key without a deadline has no such clear. |
| A due key is gone within 2 s at the 99th percentile | The time from the acknowledgment plus the time to live until a subscriber has the clear |
| A claim neither repeats nor hides an item | No item is removed twice. Each claimed row exists at the read version, and an empty result means an empty range. |

| Faults | Features | Commits | Expired keys | Delay of expiry: p99, maximum |
|---|---|---|---|---|
| Kills and pauses of up to 6 s, among 13 nodes | Feed, expiry | 34,690 | 5,487 | 0.67 s, 1.14 s |
| The same, and one kill of all nodes | Feed, expiry | 47,538 | 7,314 | 1.08 s, 1.96 s |
| The same, with two kills of all nodes | Feed | 33,638 | | |
| The same, with one | Feed, expiry, 18,604 claiming reads | 69,477 | 5,653 | 1.32 s, 1.90 s |
| Conversion of 240 MB on one replica, with repeated kills | Feed, expiry | 45,273 | 6,204 | 1.09 s, 1.37 s |
| Conversion on two replicas, a rebuild from the half-converted one, and kills of both | Feed | 21,257 | | |
| The same | Feed, expiry | 29,350 | 4,414 | 0.70 s, 1.08 s |
| Conversion on two replicas, with a disk filled three times and a kill meanwhile | Feed, expiry | 15,311 | 2,627 | 0.67 s, 0.75 s |
| After the last fix: kills and pauses, with two kills of all nodes | Feed, expiry, 23,823 claiming reads | 89,319 | 7,390 | 0.85 s, 1.81 s |
| After the last fix: the conversion with a filled disk, and ten kills | Feed, expiry, 16,677 claiming reads | 45,149 | 3,882 | 0.69 s, 0.78 s |

No run had a violation, and `verify` found equal replicas after each. The copies that converted were written by this version's RocksDB engine, not by 0.3.0.

Twelve subscribers of varying speed also read a feed with a retention of 3 s, through 17 kills and pauses. They received 85,347 changes without a gap or a repeat. Each of their 64
`feed_position_trimmed` errors concerned a change that was at least 3.3 s old, and the feed was empty 6 s after its last change.

## Copies of tenants, and malformed input

A clone, an import and a restore kept due keys until `resume-expiry`, and their feeds then had the clears; a position of the source failed with `feed_position_trimmed`. A locked tenant kept its due keys.
Values that begin with the deadline marker, also when an append forms it, stayed intact and did not expire. About 80 malformed names, durations, positions and special keys each got an error or the documented result.

## Not tested, and lesser finds

- Wrong clocks, a mass expiry, TLS and bindings other than Python.
- A prefix that ends in one backslash is refused with "a closing quote is missing", which names the wrong cause.
- A node whose disk another process kept full for 23 s in all logged `ballast_released` 278 times, and 525 times in the second run.
