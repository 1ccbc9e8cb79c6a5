# Closed logs on a disk without an open log keep a team full

- **Found by:** a model that retested [the fix for closed logs](bug-closed-logs-fill-disk.md) on real processes (2 of 2, and 1 of 1 before that fix). No data loss was seen.
- **Symptom:** Three machines with 1 GiB disks hold 200 MB of rows, and 338 MiB of closed logs are retained for a dead storage process. The open log of one disk moves to
  a fourth machine, and a 200 MB file then exists on that disk for 4 s. All 140 writes in the next 70 s fail with `disk_full`, with 482 MiB free.
  Without the file, 1 of 5 runs failed, probably after a compaction.
- **Cause:** Without an open log, `NodeCensus::get_growth_bytes` omits the closed logs, so the team becomes full, and the hysteresis keeps it full.
  The logs are smaller than the free space, so `have_logs_room_` is true, the hold timeout is one hour, and nothing is trimmed.
  In the planner test, with `compaction_bytes` of 200 MiB, the refusal ends with the 5 min hysteresis. That was not measured on real processes.
- **Fix:** Log space counts as short if closed logs decide whether a storage node's disk is full, so an absent member is released after 5 s.
- **Test:** `RetainedClosedLogs.AreTrimmedIfTheyFillADiskWithoutAnOpenLog`, on modelled node reports.
