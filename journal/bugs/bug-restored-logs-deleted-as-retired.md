# Restored log nodes deleted the snapshots' logs as retired ones

- **Found by:** a model that retested ebe294b3, in three ways.
- **Symptom:** A log node and a coordinator ran while the other nodes were restored from snapshots. The restored log nodes deleted the snapshots' logs, which had the
  last copy of commits that storage had not flushed:
  1. if they started 1 s apart (2 of 2);
  2. if two log nodes had been replaced since the snapshots (3 of 3);
  3. when the operator ran the `recover` that `status` advised (7 of 8).
- **Cause:** A view omits a log once storage has passed it, which a restore of storage undoes. A recovering controller sent the later generation's view if a count
  of registered nodes suggested that its logs were alive, or if the recovery was forced. That view lacks the forced timeline that makes a node quarantine a log.
- **Fix:** The controller sends that view only while an unforced recovery is past its fence, when the next view would have the same effect.
  A node that lacks a log which the view lists has an old disk. It keeps its omitted logs until the missing one is retired, which takes new reports from storage.
- **Why both:** One running log can let the recovery end, and the next view omits the logs too. A node that was replaced since the snapshots lacks no listed log.
- **Tests:** The three of `RestoreWithRunningLog.*` fail without the fix. The three scripts on real processes pass, twice each.
  `PartialRestore.SingleOldDiskDeletesItsRetiredLogOnceStorageHasPassedTheMissingOne` shows that an ordinary old disk leaves no quarantine.
- **Cost:** A restarted node that has missed a generation gets no view while a recovery waits at its fence or is forced. A forced recovery therefore cannot use
  a log node whose disk is full of a retired log, and an old disk frees that space later.

## Later changes

This fix left one case open: if all log nodes had been replaced since the snapshots, none lacked a listed log, and all deleted their logs.
It also [blocked recoveries on a full disk](bug-full-disk-keeps-retired-log.md). [A check with storage](bug-restore-deletes-log-that-storage-needs.md) has replaced
the rule for old disks and ended that case, and forced recoveries send their view again.
