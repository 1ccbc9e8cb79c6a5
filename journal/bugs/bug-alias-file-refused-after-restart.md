# A cluster file with host aliases needed most of its hosts after a restart

- **Found by:** a model that tested the clients, with `alias_file_refused_after_restart`.
- **Symptom:** After one restart of all nodes, a new client refused an available cluster while two of its three aliases were down.
- **Cause:** The check of the history compared addresses as text, so only aliases that answered counted.
- **Fix:** If the text accounts for no majority, the client resolves both the file's and the view's addresses, for up to 0.6 s.
- **Test:** `ClientBesideFailure.OneOfThreeAliasesSufficesAfterARestartOfAllNodes`.
- **Cost:** An alias that no longer resolves, or a silent node that never was a coordinator, still does not count: it may belong to a later history.
