# The backup fell behind, and a burst stopped it for good

- **Found by:** models that tested at the limits: `burst_stops_backup_forever`, `backup_uploads_in_sequence`, `backup_lag_feeds_itself` and `backup_selects_unreachable_worker`.
- **Symptom:** The lag grew above about 21 MB/s, never recovered from a stall with 16 teams, and returned every 30 s beside a node without access to the store. A span that needed 60 s was uploaded again without end.
- **Cause:** Everything was sequential: reads and uploads, the streams of a task, and the manifests. Each stream scanned the log again. A task had no partial result, and a failed worker returned after a fixed time.
- **Fix:** `SpanPipeline`, `MutationCopy`, `WorkerTable` and `SubscribeRequest::group_end_version`. [The design note](../backup-throughput.md) has the options and the measurements.
- **Test:** `BackupThroughput.*` and `BackupWorkerTable.*`, and the four scripts.
- **Cost:** A worker holds up to 12 uploads of 4 MiB, and an S3 store has up to 64 threads. The logs may keep half of their disk for a stalled backup. During an upgrade, nodes of 0.4.0 are no workers of a new manager, and their logs are read once for each stream.
