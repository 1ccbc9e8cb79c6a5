# A cluster whose rows had exhausted a user quota freed no space after a clear

**Found by** a model that tested resource limits. A shim emulated the quota; no kernel quota was tried.

**Symptom.** Three nodes wrote until their quotas of 600 MiB were used. A clear of all rows committed, but growth was still refused 90 s later.
With quotas on the storage nodes only, growth was hardly refused: clients kept writing for over two minutes after the engines had stopped.

**Cause.** `statvfs` does not show a user quota, so no reserve kept room for the last batch. That batch was repeated unchanged, and the clear
could reach the engine only after it. The node reported a full disk only while its ballast was incomplete, and a quota can refuse a batch although the ballast fits.

**Fix.**

- A node reports no free bytes while a batch lacks space that `statvfs` shows.
- Between attempts, the persister samples the batch. If most of its bytes are cleared at the start of the read window, it returns the batch to
  the row table, expires through that version, and collects a new one without those rows. That also helps on a disk that another program has filled.

Extending every blocked batch would be simpler, but the larger batch might not fit when some space returns.

**Tests.** `FullDisk.BatchBeyondAUserQuotaStopsGrowth`, `StorageRepair.ClearOfItsRowsEndsTheWaitOfABatchForSpace` and
`RowTable.MatchesModelWithCancelledBatches`.

**Cost.** Up to 256 lookups in memory for each failed attempt.

**Still open.** A clear of older rows alone frees nothing while a batch of newer ones waits, and that batch holds the logs
(`KnownIssue.ClearOfOlderRowsDoesNotEndTheWaitOfABatchForSpace`, and `tests/known_issues/scripts/blocked_batch_delays_clear.py`, which passes if the last batch happens to fit).
No clear helps once unpersisted rows have filled the node's memory, because it then stops reading its stream
(`KnownIssue.NodeWithFullMemoryAndFullDiskDoesNotReceiveAClear`). `bug-clear-stalls-behind-blocked-batch.md` covers a clear that itself reaches that limit.

| Option | Verdict |
|---|---|
| Write the clear ahead of the batch | The engine would hold a state of no version, which a restart, a checkpoint or a salvage could serve. Not built. |
| Extend every blocked batch, and release the whole ballast for it | Tried once with the script, which still failed, with 577 to 598 of 600 MiB in use. The ballast has 32 MiB, and the tables of that run had 23 to 72 MB, so neither a batch nor the compaction after it is sure to fit. Not kept. |
| Read ahead in a paused stream, and skip the rows that a later clear covers | No version before that clear could then be served or persisted, which every reader of the row table would have to observe. Not built. |
| Read the quota with `quotactl_fd`, and keep the usual reserve | The likely remedy for local quotas, but not for NFS or another program's files. The test kernel had no quota format, and a seccomp filter may end a process for that call. Not built. |
| Find the free space by trial allocations | Each would take gigabytes from the node's own writes for a moment. Not built. |
