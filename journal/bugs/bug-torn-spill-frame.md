# A torn append to a spill file made an absent team unreadable

- **Found by:** a model tester, on real processes, before any release had [spill files](../spilled-streams.md).
- **Symptom:** The three logs spill at the same trim message. After a power loss tore that append on all three, 76 of 76 acknowledged rows of the absent team were unreadable, and `recover` offered only to empty its tenants.
- **Cause:** A restart indexed the torn frame, whose directory was valid. A read from an earlier position ran into it and failed with `data_corrupt`, although a segment or a later file had those versions.
- **Fix:** A read of a spill file ends at the trim point and at the start of any later file, so it never reaches an unsynced frame. The order of the writes was already right: create the file, sync the directory, write and sync the frame, trim.
- **Rejected:** Dropping a last frame with a bad checksum at a restart. That cannot tell a tear from damage after the sync.
- **Also fixed, found by reading:** After a failed write of a new file, appends could continue the previous file, which the leftover would hide after a restart. A damaged frame header after the first now gives `data_corrupt` instead of `stream_trimmed`.
- **Tests:** `TornLogSpill.*` (truncation, a zeroed suffix and a zeroed block, at every 256 bytes), `LogSpill.DamagedLastFrameIsNeitherSkippedNorReportedAsTrimmed` and `LogSpill.FailedNewFileEndsTheAppendsToTheLastFile`.
- **Cost:** If the first write of a new file fails, the log may copy one segment's held entries again. No format changes.
