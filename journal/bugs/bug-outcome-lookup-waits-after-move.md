# An outcome lookup waits if its bucket has moved and the new team is down

- **Found by:** a model that read the code.
- **Symptom:** A commit's reply is lost, and its client is paused or cut off while the outcome bucket moves. If all members of the new team then fail, the commit stays pending until one returns. It gets no wrong answer.
- **Cause:** The new team's stream lacks the records from before the move, so [the logs cannot prove an absence](../outcomes-from-the-logs.md).
- **Open:** No fix was tried. The record may be only on the disks of the absent team: the former team deletes its rows after the move, and the logs trim that team's stream.
  Keeping either for the 10 minutes of an outcome needs the former owners in the metadata, and there was no time for that.
- **Test:** `AbsentOutcomeTeamKnownIssue.*`, an expected failure.
