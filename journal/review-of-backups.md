# Review of backups and availability zones

The tester is a model that wrote none of the code. It found one wrong answer, in `restore --time`, and no loss.

## Method

21 real nodes with TLS in three availability zones shared 4 cores, with an encrypted backup to SeaweedFS on loopback. Beside 1,000 transactions/s of `tenant-mix`, three
Python clients with tenant credentials recorded each transaction, its times and its versionstamp. They used sets, range clears, versionstamps and ten atomic operations.
A separate model replayed that record. The scripts are not kept.

Each run had 15 faults in about 200 s: kills and pauses of single roles, four of an availability zone and a further node, a paused and a killed store, and a kill of
all nodes. A drain followed. Clones, exports, imports, restores and locks ran throughout. The first run used a build of about 73332502, and the second 7024fb11 with the fix below.

| Promise | First run | Second run |
|---|---|---|
| Acknowledged commits survive, once each | 55,950 of 55,950 | 57,420 of 57,420 |
| A copy made during the faults equals its printed version | 44 of 44 | 44 of 44 |
| `--version` is exact, next to each fault and at the window's start | 32 of 32 | 32 of 32 |
| `--time` has no later commit, and omits only about 50 ms | **23 of 42 omitted more, up to 7.7 s** | 17 refused, 1 omitted 146 ms, and 24 at most 52 ms |
| A locked tenant refuses commits | 9,547 of 9,547 | 9,308 of 9,308 |
| Commits resume within 2 s without an availability zone and a further node | At most 1.62 s | At most 1.61 s |
| A paused or dead store delays no commit | At most 80 ms | At most 100 ms |

These held on the first build, and were not repeated:

- A whole restore of 204 tenants into five nodes, with a kill, kept names, quotas, the lock and the versionstamp order. A poller saw 1 tenant or 204.
- Wrong keys, moments outside the windows, and 16 flipped, truncated, empty or missing objects of an export gave clear errors and no tenant. `backup verify` named each object.
- Killed, concurrent and overtaken restores, and a clone that paused for 75 s, gave an exact copy or an error.
- A store outage of 75 s with recoveries ended the window. The bounds of both windows were exact, and the gap was refused. With a retention of 10 s and faults of the manager, the earliest listed version was exact.
- 15 administrative commands refused both kinds of tenant credential.
- The S3 key, the key file and the derived key were in no command's output, debug log or metric, nor in the memory of two tenant clients. The same search found the S3 key and the derived key on a coordinator's disk.
- After `drain --availability-zone` and a kill of those nodes, all rows were intact.

The recipe of `make run` passed on the second build, and showed the restore. Not tried: a fresh Debian, the import from FoundationDB, partitions, wrong clocks, an outage of an hour, and labelling an existing cluster.

## A restore to a time omitted seconds of commits

- **Cause.** Time samples wait in the manager's memory until a manifest holds them. They are lost when it fails or moves, and none are taken until its successor has
  compared the clocks. The restore used the last earlier sample, however old.
- **Fix.** It refuses a time that is over 250 ms after that sample, and names both adjacent samples for `--version`. `ATimeWhoseSamplesAreLostIsRefused` fails without the fix.
- **This narrows the promise.** Such times are still not restorable, and the documented bound near a failure is now 250 ms instead of 50. The tester's own bound rose
  likewise for the second run. Commit timestamps in the logs would remove both limits.
- **Rejected.** Interpolating between samples can include a commit from after the time, such as the clear that the operator wants to undo.
- The tester wrote the fix, so no other model has checked it.

## Changed tests of other authors

The tester read these changes, and did not run them.

| Test | Verdict |
|---|---|
| `StalledMember.RestartLoopEndsInAReplacement` | As strict. The problem must appear within 60 s, and still be listed then unless the member is gone. The deadline of 120 s stays. |
| `WatchReplicaError.MovesTheWatchToAnotherReplica` | As strict. All 20 watches meet the old deadlines, and the failing replica must still get a request. |
| `ShardMoves.AppliesConcurrentAtomicOperationsOnce` | The checks of rows are unchanged, but the deadline of the deletion has doubled. The new order of two persistence steps explains that. |
