# Over a slow shared link, the backup discarded its uploads

- **Found by:** a model that tested the concurrent uploads, with `shared_link_repeats_backup_uploads`.
- **Symptom:** At 500 kB/s for all connections together, a burst of 50 MB was not restorable after 150 s. At 1 MB/s, 100 MB took 179 s, against 107 s before the concurrent uploads.
- **Cause:** Each worker began with 48 MiB in flight, and any small upload restored that size. The tasks then exceeded their 60 s, which discarded their objects.
- **Fix:** Objects start at a 16th of their size, and grow only by uploads of about the current size. A larger one counts as several uploads. A task of mutations times out after 5 minutes, because each of its steps fails by itself without progress.
- **Test:** `BackupThroughput.ABurstUsesASlowSharedLinkOnlyOnce`.
- **Cost:** A worker whose own link collapses during large uploads can stall the backup for 5 minutes. A cancelled upload still runs to its end.
- **Failed try:** Doubling the size at most once for each upload kept a store with slow connections at one upload for 30 s on each worker.
