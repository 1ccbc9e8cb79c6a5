# A pasted tab makes the shell write another key

- **Found by:** a model that tested the clients.
- **Symptom:** Pasting `set<TAB>user:1<TAB>pasted` overwrote `user:10`.
- **Cause:** Each tab outside quotes completed its word.
- **Fix:** A tab that further input already follows is a space.
- **Test:** `test_pasted_tab_separates_words` fails without it. The test of completion now waits for each completed word before it
  sends the newline.
- **Cost:** A tab that is typed ahead, with more keys behind it, completes nothing.
