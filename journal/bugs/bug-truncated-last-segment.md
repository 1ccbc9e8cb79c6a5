# A truncated last segment passed as an old disk

- **Found by:** a model that tested the fix of the [lost last segment](bug-lost-last-segment.md).
- **Symptom:** A log whose last segment was truncated after its first frame restarted without a report. On real processes, with all three logs
  truncated and old storage disks, a read returned the value from before an acknowledged commit.
- **Cause:** The end marker covered only the first frame of a segment, and the scan took any end of the file for the end of the log.
- **Fix:** An earlier analysis held that detection needs a second sync for each commit. It does not, because a segment's size is durable before its
  first frame. That frame now records the size. A last segment that is shorter is damage, unless unused bytes still follow its frames, and the log then
  counts as unreadable. A frame beyond the allocated bytes advances the end marker instead.
- **Tests:** `TruncatedSegment.IsDamageThatMayHideAnyVersion`, `.IsDamageIfItsFramesHaveExtendedTheFile` and
  `RestartedLogs.TruncatedLogsDecideNothingBesideOldStorageDisks` fail without it. The case on real processes now waits, and `status` names the three logs.
  `RestartedLogs.TwoTruncatedLogsWaitForAnAbsentLog` required that the logs report no damage. It is now `TwoLogsWithZeroedFramesWaitForAnAbsentLog`,
  which keeps the file's size and all assertions. `TwoTruncatedLogsWaitForAnAbsentLogAndTheOperator` keeps the original trigger.
- **Cost:** A frame's directory gains a field. A frame that extends its file costs a directory listing, a rename and a directory sync. That is every frame on a
  disk with less than eight segments of free space, and otherwise only one that finds no segment ready or exceeds a whole one.
  With 130 MiB free, the median commit latency rose from 2.7 to 4.4 ms (two runs each, on a loaded machine).
  If all logs of a group restart and one is truncated, the recovery now needs `recover --accept-data-loss`, as with a lost last segment. If all are
  truncated it needs `--without-logs`.
- **Limit:** Zeros in place of the last frames leave the same bytes as an old disk. Segments that 0.2.0 wrote record no size.
