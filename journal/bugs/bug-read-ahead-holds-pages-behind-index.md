# A restore wrote no page while the index of a mutation object was slow

- **Found by:** a model that ran `tests/cluster/test_backup_s3.py`.
- **Symptom:** With the reads of mutation objects held, a restore of 20 MB wrote nothing, so a repeated command had nothing to keep. No data was wrong.
- **Cause:** The replay applied a read only once eight were queued, or at its end. It awaited the indexes of the next mutation objects with up to seven finished reads unapplied. The read-ahead introduced this; no release has it.
- **Fix:** The replay applies queued reads while that lookup runs. Their order, and thus the numbering of batches, is unchanged.
- **Test:** `test_killed_restore_continues_when_it_is_repeated`, unchanged.
- **Cost:** The restore rate was not measured again.
