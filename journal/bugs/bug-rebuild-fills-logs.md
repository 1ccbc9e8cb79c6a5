# A rebuild or an absence fills the logs, and refuses the writes of all teams

- **Found by** models that tested real processes at scaled sizes: `rebuild_fills_logs`, `damaged_member_holds_logs`.
- **Symptom.** One node copies 120 MB at 1 MB/s, while another team writes 5 MB/s to log disks of 800 MB. All tenants get `disk_full`.
- **Cause.** A copy needed the logs from its checkpoint's version until it had been received, verified and replayed. The sender and the receiver both held them,
  and the distributor released only unhealthy members, and only after the logs had refused growth for 15 s.
- **Fix.** Three parts:
  1. The receiver stores its team's committed stream in unnamed files, which the new copy replays first. The sender holds nothing.
  2. The distributor releases a member that trails a majority of recoverable copies ([if it has none itself](bug-trailing-copy-is-released.md)) once the logs are within a factor of two of pausing growth. Absent members get the 5 s timeout
     at that point too. A team without that majority releases nobody, and refuses growth itself.
  3. A member with a damaged or trimmed copy advances its retained version with each expired checkpoint, as a spare does, but only if a majority confirms later copies.
- **A regression.** A model that tested this fix filled a member's disk of 400 MiB with the spool, which had no budget: the team refused writes, and the rebuild repeated without end
  (`spool_fills_rebuilding_disk`). The spool now takes half of the spare space at most, yields it to the copy, and frees its files during the replay.
- **Rejected, by reasoning.** Shorter checkpoints at low space converge only while the transfer outruns the source's compactions, which rewrite about ten bytes for each written one,
  and would need an incremental verification in every engine. Reporting the spool's end as the retained version would trim the logs even when they have room, for a file that a restart loses.
  Dropping single streams from the log's segments would also cover a team without a majority, but changes the log format and every reader of disaster recovery.
- **Tests.** `SlowRebuild.*`, `RebuildUnderLoad.*`, `PlannerTest.TeamWithoutAMajorityBlocksTheTrimOnlyWhileLogsAreShortOfSpace`.
- **Measured** on real processes, one run each, on four cores of a loaded machine: log disks of 800 MB, 5 MB/s to the other team, 0.5 MB/s to the rebuilding one, and a copy at 4 MB/s.

  | Copy | Until full replication | Peak of a log | Errors of a quiet tenant |
  |---|---|---|---|
  | 131 MB | 40 s | 134 MB | 0 |
  | 1,337 MB | 335 s | 134 MB | 0 |

  With roomy logs, a damaged member made them retain 352 s after 330 s of its rebuild, and 404 s after 666 s.
- **Cost.** The spool takes the team's writes of up to 5 minutes, the verification and the replay. A node that restarts during that replay, after a release, copies again.
  On log disks that are nearly full anyway, a member that is down for 5 s now needs a rebuild. A receiver of 0.4.0 has no spool, so its rebuild repeats while log space is short.
  `CheckpointChunk`, `TeamMember` and `Team` gain one field each.
- **Open.** A rebuild repeats if neither its disk nor the logs have room for the writes during one verification.
  A fix must apply the stream during the verification, so the unverified copy would need a stored flag that every confirmation of a copy obeys, and a damaged source would then cost a second copy's space. That was not built.
