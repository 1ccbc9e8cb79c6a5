# A mount over `logs/` or `storage/` loses commits

- **Found by:** a model that tested the core.
- **Symptom:** A copy that was mounted under running nodes went unnoticed, and the next restart left no readable copy or dropped
  commits. A node that had such a volume from its start exited whenever it had to quarantine a log.
- **Cause:** Only the root was checked for a replacement. Open files stayed below the mount while new ones went above it.
  Quarantines, the free space and the ballast assume one file system.
- **Fix:** A node refuses to start, and exits within 0.5 s, if either directory is on another mount. The message names the remedy.
- **Test:** `test_node_refuses_a_role_directory_on_another_mount` fails without it. With real mounts over either directory, each
  node exited, and the last commit was read after the unmounts.
- **Cost:** That undocumented layout no longer starts until its files are moved.
