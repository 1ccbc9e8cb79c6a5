# One cut link kept a drain from finishing

- **Found by:** a model that tested the core (3 of 3; 0.2.0 passed its one run).
- **Symptom:** A drained storage node could not reach one former teammate. The cluster was fully replicated, but `drain` waited for "a stranded copy".
- **Cause:** A node deletes its copy only once owners in `replica_count` zones confirm theirs, and it asked each owner directly.
- **Fix:** If too few confirm, those that did relay the request to the silent ones. The same owners must still confirm.
- **Test:** `FormerCopyWithACutLink.IsDeletedOnceEveryOwnerConfirmsItsCopy` failed before the fix. It also requires that the copy stays while no owner reaches the silent one. The script passes (one run).
- **Cost:** One new message, which a node of 0.2.0 refuses. An attempt that fails for a dead owner takes up to 2 s instead of 1 s.
