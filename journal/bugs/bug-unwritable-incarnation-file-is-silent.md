# A client with a read-only cluster file accepted an older incarnation

- **Found by:** a model that tested the operator's tools on real processes.
- **Symptom:** the cluster file was on a read-only mount. One process used the incarnation of a forced command, the disks returned to earlier snapshots, and the next process read the old value. Neither reported anything.
- **Cause:** the failed write of the `.incarnation` file was ignored.
- **Fix:** the library then writes a private copy in the user's state directory, which every reader of that cluster file prefers. It logs `incarnation_not_stored` if that fails too. The first incarnation has no ancestor, so it needs no copy.
- **Rejected by reasoning:** refusing to connect without a writable file. Every `recover` would then stop all such applications until a file was distributed, and a process that starts after the restore would still have no evidence.
- **Test:** `test_client_that_cannot_write_beside_its_cluster_file_refuses_older_snapshots`.
- **Cost:** after a restore, operators delete the files in two places. The error names both.
- **Limit:** a process with no durable storage has the same inputs before the later incarnation and after the restore. Only a distributed `.incarnation` file protects it.
