# A restarted log took a cached frame for durable

**Found by** a model that compared the code with the Linux source (`dependency-audit.md`). It has not been reproduced on a real kernel.

**Symptom.** On the simulated disk, a restarted log reported a durable version that only the page cache held.

**Cause.** Without `O_DIRECT`, a failed writeback leaves its pages cached and clean. The process exits, the sync after its restart succeeds without
writing them, and the scan reads them.

**Fix.** The scan evicts each segment's cached pages after the sync. Rewriting the last frame instead would expose an acknowledged frame to a torn write.

**Test.** `LogDamage.FrameOfAFailedSyncIsNotReportedAsDurable`.

**Cost.** Without `O_DIRECT`, a restart reads its logs from the disk, as it already does with it.
