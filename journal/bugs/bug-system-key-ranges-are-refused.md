# Conflict ranges and estimates ignored `access_system_keys`

- **Found by:** a model that tested the clients.
- **Symptom:** With that option, a range up to `\xff\xff` could be read, but failed with 2004 as a conflict range, in a size estimate and in split points.
- **Cause:** Those calls compared the range with the end of the user keys, not with the attempt's readable end.
- **Fix:** They use the readable end. The keys stay unwritable.
- **Test:** `test_system_key_access_extends_conflict_ranges_and_estimates` fails without it, on real processes.
- **Cost:** None.
