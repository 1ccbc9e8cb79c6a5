# On FUSE with `direct_io`, commits were acknowledged without a sync

- **Found by:** a model that tested logs and disks.
- **Symptom:** a power loss lost all 500 acknowledged commits.
- **Cause:** a log relied on `RWF_DSYNC`, which the kernel only passes on to the FUSE server in that mode. Common servers ignore
  it.
- **Fix:** `fdatasync` follows each direct write, on every file system. A list of trusted file systems would have kept two paths
  for no measured gain.
- **Test:** `SystemCalls.DirectDurableWriteEndsWithASync` fails without the sync. The script reads all 500 commits.
- **Cost:** one more system call for each log write, and a cache flush where the device would have taken a FUA write. Medians of
  1,000 alternating 4 KiB overwrites on ext4, on a loaded machine: 449, 479 and 351 µs before; 470, 446 and 370 µs after.
