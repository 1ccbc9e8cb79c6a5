# Change feeds

## Problem

A config registry or a cache that wants every change of a prefix had to make each writer append to a log by hand. The goal: no change to writers, 1,000 subscribers
within 20 ms at p99 on one machine, and resumption after any failure without a gap or a repeat.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where changes are | Ordinary rows, which the commit proxy adds in the version of the commit | A structure in the storage nodes needs its own moves, repairs and quotas, and a merge over the teams of a prefix. The logs keep seconds, not a day. |
| Where the definition is | In the tenant's metadata, with a copy in a row that the same delta writes | A row alone is unknown to the proxies. Metadata alone needs a lookup at the read version for each read. |
| The key of a feed's rows | Its name | An id needs a round trip before the first read. A creation clears the name's range and sets its start, which also fails old positions. |
| The clock of the retention | Versions without the jumps of recoveries | Plain versions age all changes by 13 days at one power loss. The list of recent jumps covers only 10 minutes. A wall clock trims changes during an outage, in which no subscriber could read them. |
| What a trim records | The position of the last removed change, found through one index row for each second | A cut-off version needs no read, but fails a current subscriber of a quiet feed after one retention. |
| How a trim commits | A one-way message that a proxy adds to its next batch | A metadata delta reaches every node. A commit is refused by locks, quotas and full disks, when trims matter most. |
| A full disk or quota | The feed loses half of its time span every 5 s; changes are always recorded | Dropping new changes fails current subscribers too. |
| A restore | The feeds start again, empty | Restored changes are a prefix of what subscribers may have seen, so their positions need a recorded hole, and the restore needs to write server keys. The backup has the rows, so this can be added. |
| A forced recovery | All feeds start again | Keeping them needs a proof that each feed and its prefix come from the same version. A salvage that replaces no team would often allow it. |
| Rows of a deleted feed that a salvage brings back | The client compares their start version with the last forced recovery | A clear for each tenant makes tenants without feeds pay, with 100,000 mutations in one version. |

## Wrong guesses

- The first check of lost positions used only the versions that recoveries have skipped. A lost history that had restarted twice has *higher* versions than the restored cluster, so its
  subscriber would have waited and skipped. A position above a fresh read version now fails too.
- The workload knew only retention as a cause of `feed_position_trimmed`. Two ordinary seeds forced a recovery, and failed. The check now also accepts a start version that lies a lossy
  jump above the position. Another model reviewed that change.
- The first comparison of `tenant-mix` ran the feed loads before it on the candidate's cluster only. Its peak was equal (345,000 to 374,000 against 362,000 to 400,000/s), but its rate for each server core
  was 10 to 15% lower. That compared clusters of different ages, so it decides nothing about the cost for each core.
- **At a fixed rate the main job is no slower than before feeds and expiry, but its [peak in memory](measurements/final-comparison.md#data-in-memory) is 5% lower,** for an unknown reason. On new clusters at 250,000/s, e39623ae served 40,910, 47,923 and 45,902 for each core, and 0.3.0 43,101, 43,695 and 40,139. The stateless nodes and storage's event loops
  took [the same time](first-reads.md#reads-that-leave-with-their-batch) within 3% at the median. Other changes lie between the two, so a small cost could be hidden. A comparison of each feature's commit with its parent failed,
  because the parent 8b30ceea produced no program. Alone, on another machine, 41113351 served 37,606 to 39,245 with RocksDB, and 81be83ae 41,860 to 44,672.

## Measured

An idle 32-core machine, `local start`'s default cluster with RocksDB, and this work alone on top of 155e4131. Each cell has the p99 of three runs, in ms from the start of the commit.
There are 1,000 subscribers and 10 commits a second, unless the row says otherwise.

| Subscribers | Each subscriber sends its own requests |
|---|---|
| Native, 1 process | 32.8, 38.9, 34.3 |
| Native, 4 processes | 16.9, 16.3, 16.3 |
| Native, 16 processes | 14.8, 13.2, 14.0 |
| The same, 2 commits a second | 15.0, 14.7, 30.2 |
| The same, 100 commits a second | 14.0, 13.4, 13.2 |
| Go, 1 process | 47.5, 50.6, 45.8 |
| Go, 8 processes; the worst of them | 19.0, 21.1, 19.2 |
| Python, 25 processes of 40 threads | 55.0, 55.8, 53.9 |

A delivery cost about 29 µs in the native client and 17 to 21 µs in storage, with a flat profile: a watch, a range read, a read of the head and a new watch for each subscriber.
All subscribers of a process make the same four requests at the same moment, so the client now shares them. With one process, storage then served 231 reads a second instead of 20,277, and a
delivery cost 16 µs in the client, the workload's checks included (4 cores of a busy machine).
