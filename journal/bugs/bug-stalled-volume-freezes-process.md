# A stalled volume froze clients and nodes

- **Found by:** a model that tested the clients, with `stalled_credential_volume_freezes_client`.
- **Symptom:** While the volume of its credential stalled, a read with a timeout of 1 s neither succeeded nor failed.
- **Cause:** The event loop reread the credential every second. A client also read and synced its cluster, incarnation and revocation files there, and a node accessed its cluster file on the disk lane of the coordinator.
- **Fix:** `Runtime::run_blocking_job()` runs each of them on a thread that nothing else waits for, one job of each kind at a time. The revocation file holds no lock of the event loop during its I/O. A view that changes the cluster file waits up to 1 s for the write, so a short process still records its incarnation.
- **Test:** `test_read_succeeds_while_reload_of_credential_blocks` and `ClientBesideFailure.TheFirstCommitWaitsForTheClusterFileOnlyForASecond`.
- **Cost:** One more thread for each network thread with TLS. A process whose write takes over 1 s can end without it. A node no longer takes the ballast for its cluster file, and retries each second instead.
