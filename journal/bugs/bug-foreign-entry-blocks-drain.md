# A foreign entry in `logs/` blocked a drain

- **Found by:** a model that tested the operator's procedures.
- **Symptom:** with an empty `logs/lost+found`, the drain never finished.
- **Cause:** `has_role_data` counted every entry, and the log role deletes only its own.
- **Fix:** it counts only the names that the log and storage roles create.
- **Test:** `Drain.OnlyTheEntriesOfRolesBlockIt` fails without the fix.
- **Cost:** files that an operator keeps in those directories under other names do not delay the wipe.
