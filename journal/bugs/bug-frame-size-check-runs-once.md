# Each connection checked only one incomplete frame

- **Found by:** a model that retested the fixes.
- **Symptom:** After one large frame, a corrupt size again hung a client or stopped the cluster.
- **Cause:** The fix in `bug-corrupt-request-size-stops-cluster.md` never recorded that a frame had been consumed. Its test used a
  fresh connection.
- **Fix:** `consume_input` records it.
- **Test:** Both `IncompleteFrame.CorruptSize*` tests now send a large frame first, and fail without the fix. The three scripts
  pass.
- **Cost:** None.
