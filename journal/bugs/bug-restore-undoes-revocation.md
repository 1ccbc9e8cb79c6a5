# Both restores made revoked credentials valid again

- **Found by:** a model that tested the code.
- **Symptom:** After a restore of disk snapshots, or of a backup into a new cluster, a revoked credential read and wrote.
- **Cause:** Only the register and the data directories had the list.
- **Fix:** `create`, `force-coordinators`, `recover` and `restore` apply the operator's `.revoked` file. A backup has the ids in objects of their own, and `restore` applies all of them before it writes a row.
- **Tests:** `LostRevocation.*`, `test_restored_revocations.py`.
- **Cost:** A command that adds ids waits 2 s. Each manifest of a cluster with TLS costs one local request.
- **Rejected:** The register cannot take a revocation during a blocked recovery, and holds only the last 20,000, so the ids go to the nodes' own lists. A field of the manifest would repeat them every second,
  and a chain that continues after a restore of snapshots would drop the later ones.
- **Limit:** If no file and no backup has an id, nothing can restore it. A backup that only version 0.4.0 or an earlier one has written has none.
