# `recover` dropped the last commit, although storage nodes had served it

- **Found by:** a model that tested the salvage.
- **Symptom:** A count of 100 was acknowledged and read, and then all logs were lost. After `recover --without-logs` it was 99, and no loss was listed.
  A plain `recover` from an old log did the same.
- **Cause:** A storage node learns of a commit only from a later record, and discarded all else at a new generation. With several log groups,
  the recovery also ended the intact groups at their known committed version.
- **Fix:** A stream cursor commits the delivered versions that a lossy recovery cannot rule out (`cluster/streams/kept_version.cpp`). If other groups are
  intact, the storage nodes of a lost group stand for it in the choice of the recovery version.
- **Rejected:** Keeping only versions that were read, which still drops an acknowledged commit. Keeping all that any group has, which applies
  half of each transaction that began after the failure.
- **Tests:** `LastCommit.*` and `LastCommitOfTwoGroups.*`. `test_forced_recovery.py` no longer commits after its checked row.
- **Cost:** A commit with an unknown outcome may now survive where it was discarded.
- **Left open:** One batch after an old log that has every version known to be committed is [listed](bug-recover-omits-possible-loss.md), but not kept.
  Storage nodes of 0.2.0 discard as before.
