# `ENOSPC` at a sync ended the node

**Found by** a model that compared the documented limits with the promise that no node exits.

**Symptom.** With a shim that fails the syncs of files with `ENOSPC`, the nodes exited. NFS reports a full disk this way; it was not tried.

**Cause.** Every failed sync was fatal, because the kernel may have dropped the data while the next sync succeeds.

**Fix.** Such a sync gives `disk_full`, and evicts the file's cached pages. Its callers repeat the whole write or discard the file, so no
second sync vouches for the first write. For directories, see `bug-full-disk-at-directory-sync-ends-node.md`.

**Tests.** `SystemCalls.SyncMayBeRepeatedOnlyAfterALackOfSpace`. In `LogOnFullDisk.FrameOfAFailedSyncIsWrittenAgainBeforeItIsAcknowledged`,
`FullLogDisk.*/AtSync` and seeds, the simulated disk drops the write and fails one sync.

**Cost.** None known.
