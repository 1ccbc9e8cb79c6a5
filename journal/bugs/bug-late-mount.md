# A volume that was mounted after its node had started was erased

- **Found by:** two models, which tested the operator's tools, and logs and disks (`late_mount_destroys_data`,
  `late_mount_overwrites_identity`).
- **Symptom:** storage nodes formatted their empty mount points, and after the mount deleted all three real engines. A coordinator
  overwrote the identity on its volume.
- **Cause:** the node locked the directory's inode, but resolved each later operation by path.
- **Fix:** after the lock, every path begins with `/proc/self/fd/N`, which also works for RocksDB, unlike `openat`. The server
  compares that directory with `--data-directory` twice a second, and exits on a difference; safety does not depend on that
  interval. The unit has `RequiresMountsFor`. systemd itself was not run.
- **Test:** `ReplacedDirectory.AllFilesStayInTheLockedDirectory` and `test_node_exits_when_its_directory_is_replaced` fail without
  the fix. Both scripts pass.
- **Cost:** a node needs `/proc`. RocksDB's own error messages show that prefix instead of the data directory.
