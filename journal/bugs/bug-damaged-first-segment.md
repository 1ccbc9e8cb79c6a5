# Damage to a log's oldest segment passed as a trim

**Found by** a model that tested logs and recovery on real processes, and did not write the code.

**Symptom.** One log restarted with an empty oldest segment. A team that read it while the two intact logs were paused stayed stranded, and
`recover --accept-data-loss` then lost a commit that those logs held. After a restart of all nodes, the same damage hid the only metadata snapshot,
and the cluster never served.

**Cause.** No file recorded how far a log was trimmed, so its first frame defined that. A copy that got `stream_trimmed` never read the logs again.

**Fix.**

- A log makes its trim point durable before it frees segments, and any later gap is damage. The point is the name of an empty file, because
  rewriting the manifest would need free space in order to free space.
- A trimmed copy without a source asks the logs again every 2 s, with its engine closed. After a forced recovery it asks once more, and describes
  itself to the salvage as `changing` until then.

**Tests.** `LogDamage.EmptyFirstSegmentIsNotATrim`, `LogDamage.ReaderOfAMissingFirstSegmentWaitsForAnIntactReplica`,
`LogDamage.TrimPointSeparatesTrimmedFromMissingVersions` and `TrimmedCopy.*`. The simulator compares each restarted log's trim point with the trims
that it has received.

**Cost.** A directory listing, a rename and a directory sync for each trim that frees segments, off the commit path; not measured. The manifest and
`DescribeCopyRequest` each gain a field.

**Limit.** A log that 0.2.0 created has no trim point until its next trim. Until then an empty oldest segment is detected, and a deleted one is not.
