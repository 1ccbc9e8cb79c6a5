# A power loss zeroed a cluster file on ext4 with `data=writeback` (open)

- **Found by:** a random run of emulated power losses at 95c8b50a, once. It was not repeated.
- **Symptom:** A node lost power about 40 ms after it began to rewrite its cluster file. It then exited with `invalid_cluster_file` at each start.
  The file had the 82 bytes of its previous content, all zero. Copy the file from another node to start such a node.
- **Probable cause:** `replace_file` writes, syncs, renames, and syncs the directory. The rename frees the old file's block, which this mount option may reuse before the rename is durable.
  The power loss then restores the old name with an overwritten block. Checked files are replaced in the same way, and would count as damaged.
- **Untried fix:** Keep the old file open until the directory is synced.
- **Test:** None. The simulated disk does not reuse blocks.
