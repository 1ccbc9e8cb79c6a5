# The interactive shell dropped a tab within quotes

- **Found by:** a model that tested the fixes of the command line.
- **Symptom:** a pasted `"a<TAB>b"` was committed as `ab`.
- **Cause:** the tab asked for a completion, which failed at the open quote.
- **Fix:** there, the tab is inserted as `\x09`.
- **Test:** `test_terminal_keeps_a_tab_within_quotes` fails without the fix.
- **Cost:** none.
