# A source's full disk counts against the receiver

- **Found by:** a model that retested the fixes.
- **Symptom:** A healthy spare was removed as stalled every 45 s, and a node with 53 GiB free deleted its trimmed copy.
- **Cause:** The receiver took the sender's `disk_full` for its own. That was harmless until stalls and a lack of space had
  consequences.
- **Fix:** `receive_checkpoint` reports it as `unavailable`.
- **Test:** `StalledMember.FullSourceDoesNotStallTheJoiner` fails without it. Both scripts pass.
- **Cost:** None.
