# Converting RocksDB copies to the native engine

Requirements: automatic, one member of a fully replicated team at a time, safe at any crash, without twice the disk space, and also for a cluster with one copy.
`docs/design/engine-conversion.md` describes the result.

## Options

| Option | Extra space | Copies meanwhile | Verdict |
|---|---|---|---|
| Copy all rows into a new engine, then switch | A whole copy | All | Impossible on a disk that is over half full |
| Delete the copy, and rebuild it from a teammate's rows | None | One fewer, for hours | The first design. It needed a configuration field, a choice by the distributor and a row stream, and could not convert a single copy on a full disk. |
| Close the copy, and convert it range by range | One range | One fewer, or an outage | The logs would retain hours of the stream. |
| Write only to the native engine, as an overlay on a frozen RocksDB | Up to a copy, under overwrites | All | Each read merges two engines and their cleared ranges, and a clear frees nothing. |
| Two engines and a boundary | One step | All | Chosen |

The first design rejected the last option, because checkpoints, scrubbing, former copies and `recover` would all have to handle two engines. That was a wrong guess:
they all use `Engine`, so one class behind that interface, with both engines in one flat directory, changed none of them.

## Decisions

- **A batch spans both engines.** Atomic operations cannot be repeated, so a half-applied batch would be a wrong answer. The source commits, and a redo file completes the target.
  Redo rows inside RocksDB would have needed a second copy of the batch in memory, up to a fifth of `--memory`.
- **Reads between the two writes.** The reader takes the version marker for the version of the rows that it has read. A first guess was that only atomic operations
  depend on that; `RowTable` also skips sets and clears up to that version. So each changed key waits for the second write, but only once the source has committed.
- **No state in the distributor.** Before each step a node asks its teammates, and the pending one with the lowest id runs. A failed teammate pauses it within one step.
- **Pacing.** `TransferPacer` samples every 50 ms, and a step is one burst of up to 100 MB, so it would stay at its minimum. A pause as long as the step replaces it.
- **Loads** that cross the boundary commit twice. The rows of an incomplete range mean nothing, so `RangeLoader::commit()` no longer promises atomicity.

## Freeing the source's space

The peak size of the tables, relative to the start, in `FreesTheSpaceOfTheSourceAsItAdvances` (simulated disk, 38 full batches, written in key order):

| Mechanism | Peak |
|---|---|
| A range clear in each step, and a wait while RocksDB has a requested compaction | 1.96 (at 19 batches). RocksDB's own threads compact level 0, so the wait missed it. It also starved the conversion under frequent batches. |
| A wait while the tables have grown by a quarter | 1.95. A table with the tombstone and the private keys overlaps the whole last level, which one compaction then rewrites. |
| The same, with a row before the tombstone so that RocksDB could end the table there | 1.99. `CompactFiles` does not limit the overlap with the next level. |
| The same wait, and `DeleteFilesInRange` below the boundary | 1.04 |

The rows below the boundary mean nothing in the source, so it does not matter that dropped tables may uncover older ones. That call skips level 0, so the range clear first stayed.
Seed 258 with `--engine mixed` then failed: a node reopened RocksDB with no memory for tombstones, removed them by a paced compaction, and registered with no controller for 25 s.
A step now writes no tombstone, and lowers the trigger of level 0 to three files instead. Clients' own range clears can still delay an opening in that way.

A test with damaged writes found that the target's first table, which holds only its state, was not verified. Its damage would have failed an intact copy.

## Real processes

Release 0.3.0 wrote rows of 1,000 bytes with `--memory 256MiB`. The new version then ran 500 transactions/s of `tenant-mix`, and the converting node was killed five times.
Each row is one run on four cores of a loaded machine. In all of them a digest of the old rows was unchanged, the audit passed, and `verify` found equal replicas.

| Copies | Size of each | Duration | Peak size of a copy | Build |
|---|---|---|---|---|
| 1 | 1,553 MiB | 37 s | 1.07 times | With range clears |
| 3 | 518 MiB | 50 s for all | 1.45 to 1.60 times | With range clears |
| 3 | 518 MiB | 52 s for all | 1.60 to 1.67 times | Final |

The small copies have 14 full batches, so one compaction of level 0 is a large share of them. The limit on growth stops steps, but not such a compaction. No copy above 1.6 GB was converted.

## An unreadable target

A review by reading found that a native copy beside RocksDB files without a state counted as empty if it failed to open, so that a read error could let the conversion delete it.
Its size cannot tell it from an interrupted start. A start now creates the file `conversion-start` first, and a target without that file is never replaced.
