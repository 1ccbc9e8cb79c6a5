# A restart takes time in proportion to the retained logs

- **Found by** models that tested real processes with slow disks: `log_restart_scans_retained_logs`, `restarted_proxy_replays_old_metadata`, `recover_times_out_on_old_metadata`.
- **Symptom.** Commits stop for the retained bytes divided by the disk's rate. `recover` fails for good once the metadata's replay exceeds 5 s.
- **Causes and fixes.**

  | Cause | Fix |
  |---|---|
  | A node verified all segments, and all spare ones, before it registered. | It reads one frame directory of each, and verifies the tail. Readers index the rest on demand, and a background task verifies it. A lossy recovery waits for that. |
  | Each retained generation has a tail of up to 32 MiB. | A log whose generation has a successor writes a seal with its end. |
  | A new follower began at the oldest snapshot, and its node was recruited meanwhile. | It searches backwards from the end, and the node reports its lag. |
  | A plan gave the replay 5 s in all, and each probe of a copy 2 s. | Both time out only without progress. |
  | Overwrites leave few dirty rows, so storage replayed up to 2 GiB of its stream. With the first fix alone, a restart of all nodes still took 5.9 s at 100 MB/s. | A batch is due at four times its own size of stream, from 64 MiB on. |
  | Team 257 shared the mask bit of the metadata, so each replay read that team's frames. | The metadata streams have their own bits. |
  | With dozens of lagging readers, each waited longer than its timeout of 300 ms, and repeated its read at the next replica. | The log sends empty batches while its disk completes jobs. |
- **Rejected, by reasoning.** A snapshot version in the view would need a new view every 10 s, and a recovery's private views have none.
- **Tests.** `LongLog.*`, `StreamMask.*`, `MetadataFollowing.StartsAtARecentSnapshotHoweverManyTheLogsRetain`. Simulated disks have a rate for log reads, which seeds draw.
- **Measured** on real processes, one run each, on four cores of a loaded machine. The figures are the longest gaps between commits. 10 GB on each of three logs did not fit the disk.

  | Retained | Disk | Restart of a log node | Of all nodes | Rolling, of the stateless nodes |
  |---|---|---|---|---|
  | 391 MB | 200 MB/s | 0.2 s | 1.4 s | |
  | 3,679 MB | 200 MB/s | 0.3 s | 1.4 s | |
  | 240 creations of tenants | 50 MB/s | | | 0.1 s |
  | 2,400 creations | 50 MB/s | | | 0.1 s |
- **Cost.** An ordinary recovery from restarted logs no longer waits for an operator if their damage precedes the tail and takes over 250 ms to find; it is then handled like damage that a reader finds.
  A log with damage in its tail still scans everything before its node registers. `recover` still waits until the logs have been read once; at first it gave up after 15 s of that (`RecoverProcedure.WaitsForTheVerificationOfLongLogs`). `FenceReply` gains one field.
