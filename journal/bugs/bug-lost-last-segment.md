# A lost last segment passed as an old disk

**Found by** a model that tested leads on logs and disks, and did not write the code.

**Symptom.** A log whose newest segment was deleted or emptied restarted without a report, and supplied its earlier version to a recovery.
A log that had lost all segments was damaged, but reported that it had seen no version, so two old disks could decide beside it.

**Cause.** No file recorded how far a log had come.

**Fix.** After the first frame of a segment is durable, and before it is acknowledged, the log renames the empty file `reached-<version>`. An
earlier end is damage, and so is a lost marker. If no frame header shows that version, the log counts as unreadable, because it may have held any later one.
A torn write precedes the rename, so a power loss causes no damage.

**Tests.** `LogDamage.LostLastSegmentIsDamageThatMayHideAnyVersion`, `.LossOfAllSegmentsMayHideAnyVersion` and `.LostEndMarkerIsDamage`.
`LogRestart.PowerLossKeepsReportedRecordsAndIsNeverTakenForDamage` covers torn writes.

**Cost.** A directory listing, a rename and a directory sync on the commit path for each segment after the first; not measured. The manifest gains a field.
A power loss that also destroys a log's last segment now needs `recover --accept-data-loss`, as one that destroys its disk does.

**Limit.** Logs that 0.2.0 created have no marker. [Truncation after the first frame](bug-truncated-last-segment.md) was a separate bug.
