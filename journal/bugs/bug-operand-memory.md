# Atomic operations exceeded the memory limit

- **Found by:** a model that tested the storage engine (`counter_operand_memory`), and one that tested leads on storage (`small_commit_loads_gigabytes`).
- **Symptom:** 20,000 unread counters took a node with `--memory 256MiB` to 420 MiB and slowed it tenfold. One commit of 11,000 one-byte
  appends took a node with 2 GiB to 2,570 MiB.
- **Cause:** a row without a known value kept its persisted operands, and each sweep walked them. Separately, a version loaded the value of every
  key whose operands had reached their limit, and kept both it and the result.
- **Fix:** expiry frees persisted operands that have no base value, and a slice of eviction counts the revisions that it walks. One batch of the stream
  loads about 2.5% of the memory at most. The other keys keep their operands, which the engine merges.
- **Test:** `RowTableMemory.UnreadCounterFreesItsPersistedOperands` and `StorageMemory.SmallOperandsLoadABoundedAmount` each fail without their part.
  The first script peaks at 103 MiB, with a constant 209,000 additions a second. In the second, the commit no longer raises the peak (1,849 and 1,984 MiB in two runs).
- **Cost:** a read of a key whose load was omitted applies its operands itself.
