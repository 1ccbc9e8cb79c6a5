# The simulator's log check reported damage in a trimmed segment

- **Found by:** the seed 740000572 at 69157a11.
- **Symptom:** `after its fence reply, a log is unusable`, for a restarted log that had reported no damage.
- **Cause:** The check was wrong. The log had received a trim past the damaged segment, so it did not verify it. The check scanned the durable files before that segment's deletion had reached them.
- **Fix:** If the damage lies below a trim that is not durable yet, the check repeats once after 5 s, and then accepts no damage.
- **Test:** That seed passes at 69157a11 with only this change.
