# The simulator repeated a failed RocksDB compaction without a pause

- **Found by:** a model that profiled `ARenewedKeyExpiresWhileFullDisksRefuseTheEntriesOfOthers/rocksdb`, where failing compactions took 92% of the time.
- **Cause:** RocksDB sleeps for a second after a failed compaction. The simulated environment has no clock, and ran the queued jobs at each deletion of an obsolete file. Each failure left such a file.
  Real nodes have that sleep, and their guard ends each try within a MiB of output, so the product is unchanged.
- **Fix:** after a failure, the next try waits for a batch, or for the pause that follows the last deletion.
- **Test:** that test now takes 3.6 s of CPU time instead of 185 s, both on a loaded machine. Its checks are unchanged.
