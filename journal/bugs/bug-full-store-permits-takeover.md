# A full store let a copy take over the URL of a running original

- **Found by:** a model that tested the operator's tools, once.
- **Symptom:** A drill's `backup start` exited 1, but its cluster wrote to the URL once the store had space.
- **Cause:** The command took 20 s without a manifest for the end of the original, although the store accepted none.
- **Fix:** It first writes and deletes 8 MiB, and changes nothing if the store is full.
- **Test:** `BackupOwnership.TheSilenceOfAFullStorePermitsNoTakeover`.
- **Cost:** A replacement cannot take over a full store before the operator frees 8 MiB. The wait of a copy without a mark has no such check.
