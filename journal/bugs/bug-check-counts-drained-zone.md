# The repair check expected a coordinator in a drained zone

- **Found by:** seed 920017304 at a790f43.
- **Symptom:** "not fully replicated after a permanent failure", with one of five coordinators lost and four undrained zones left.
- **Cause:** The check excuses a coordinator that no zone can replace, but counted the zone of a drained node that was still running. The product is right to
  give that node no vote.
- **Fix:** The check counts undrained zones. The seed passes. A second model found it as strict for everything that the design forbids.
