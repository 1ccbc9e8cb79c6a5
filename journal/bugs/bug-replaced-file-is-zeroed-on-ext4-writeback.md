# A power loss zeroed a cluster file on ext4 with `data=writeback`

- **Found by:** a random run of emulated power losses at 95c8b50a, once. It was not repeated.
- **Symptom:** A node lost power about 40 ms after it began to rewrite its cluster file. It then exited with `invalid_cluster_file` at each start.
  The file had the 82 bytes of its previous content, all zero. Copy the file from another node to start such a node.
- **Probable cause:** `replace_file` writes, syncs, renames, and syncs the directory. The rename frees the old file's block, which this mount option may reuse before the rename is durable.
  The power loss then restores the old name with an overwritten block. Checked files are replaced in the same way, and would count as damaged.
- **Fix:** `replace_file` keeps the old file open until the directory is synced, so its blocks stay allocated. `replace_shared_file` holds an `O_PATH` descriptor, because a cluster file may be read-only.
- **Test:** `ReplacedFile.*` takes the order of the rename, the directory sync and the deletion of the old inode from inotify. The zeroed file itself was not reproduced, so the cause remains an inference.
- **Remaining:** A process that is killed between the rename and the sync closes the file early; a power loss before the next journal commit then has the old effect. RocksDB replaces `CURRENT` with its own rename.
