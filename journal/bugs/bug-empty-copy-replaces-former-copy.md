# An empty copy replaced the copy of a former team

- **Found by:** a model that tested member transfers, as an unconfirmed lead. A scripted scenario confirmed it.
- **Symptom:** While all sources of a joining member were down, it deleted its outdated copy of its former team after one confirmation. It got an empty
  engine in return, which the trimmed logs could not fill.
- **Cause:** Without a source, a member tries to replay its team's whole stream. It switched to the empty engine first, and read the logs afterwards.
  One confirmation is enough only for a replacement that can become a current copy.
- **Fix:** A node with a stored copy first has a log serve the start of the stream. Otherwise it keeps the copy and asks its teammates.
- **Test:** `JoinerWithoutSources.KeepsItsFormerCopyIfTheLogsCannotFillAnEmptyOne` fails without the fix. It has not been run on real processes.
- **Cost:** One read from a log before such a replay, with a timeout of 5 s.
