# A rebuild asked a released member first

- **Found by:** seed 920011156 at a790f43, one of 20,000.
- **Symptom:** Two machines had hung disks. A joiner spent 22 s on checkpoints from one of them, and the repair missed the seed's deadline.
- **Cause:** Sources were ordered by readiness and id. A member that the distributor had released as stalled still counted as ready.
- **Fix:** Released members come last. With that change alone, the seed passes.
- **Test:** `StorageRepair.RebuildAsksAReleasedMemberLast` fails without it. It was not staged on real processes.
- **Cost:** If a source is released during a copy and the joiner restarts, the copy starts again from another source.
