# Each new controller restarts the hold timeout of a dead member

- **Found by:** the model that wrote [the fix for closed logs](bug-closed-logs-fill-disk.md), on real processes (4 of 4).
- **Symptom:** With one storage process down, 1 GiB disks and a recovery every few seconds, writes fail with `disk_full` once, for about 1 s.
- **Cause:** A controller reports its own uptime as the `unhealthy_duration` of a member that it has never seen, and a new distributor starts from that value.
  If both are replaced more often than every 60 s, `trim_hold_timeout` never expires. By the code, the release then comes only once log space is low.
- **Fix:** After 2 s, the distributor stores the start of the absence in the member's metadata, in seconds of service. That costs one delta for each absence and each return.
  The 30 s before a replacement still restart with each controller.
- **Test:** `HoldTimeout.ExpiresDespiteControllerRestarts`.
