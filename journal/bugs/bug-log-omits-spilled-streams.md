# A restarted log did not list its spilled streams

- **Found by:** a model tester, by reading. No plan was seen to lose a row through it.
- **Symptom:** A plan asks the logs for their streams, to find teams that the metadata lacks. After a restart, a log omitted a stream whose entries were all in spill files.
- **Cause:** The reply came from the index of the segments alone.
- **Fix:** It includes the streams of the spill files, and so waits until a restarted log has indexed those.
- **Test:** `LogSpill.RestartedLogListsAStreamThatOnlyASpillFileHas`.
- **Limit:** The plan's scan waits 2 s for a batch below the trim point, not the 10 s of a batch in a segment.

**Cost:** Not measured.
