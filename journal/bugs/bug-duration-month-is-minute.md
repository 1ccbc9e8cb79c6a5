# `--retention 1M` meant one minute

- **Found by:** a model that tested the code.
- **Symptom:** Retention deleted the history within four minutes. `feed create` and `--valid-for` had the same parser.
- **Cause:** It converted the unit to lower case.
- **Fix:** It refuses `M`. `backup start`, `feed create` and `init` print the duration in words; `credential issue` and `maintenance` already printed their result. Raising the retention also withdraws a deletion that is only announced, which leaves a minute or more to correct a mistake.
- **Test:** `BackupCommands.ARaisedRetentionWithdrawsTheAnnouncedDeletion`, `test_bad_input.py` and `test_start_creates_no_parent_and_shares_its_files_with_the_group`.
- **Cost:** Scripts that pass `M` for minutes fail.
