# Restored copies of drained nodes lose the commits in the restored logs

- **Found by:** a model that tested the fix of `bug-returned-machine-blocks-recover.md` (95f4b779), which introduced it.
- **Symptom:** The storage nodes and two logs have snapshots from before a drain of those storage nodes. The other nodes have later snapshots, and the replacement
  nodes have none. After the restore, the salvage seeds the team from the drained copies. Once the listed loss is accepted, a commit that was acknowledged before
  every snapshot is absent, although the restored logs hold it. Before 95f4b779 it survived.
- **Cause:** `find_oldest_needed_version` skips a copy if `configuration.is_retired(id)`, so no generation is reinstated. The salvage uses that copy nevertheless.
- **Fix:** That condition is removed, so every copy that the salvage may use keeps its logs.
- **Test:** `StaggeredRestore.CopiesOfDrainedNodesReadTheLoggedCommits` fails without it. The script on real processes passes 2 of 2.
  `ReturnedMachine.*` now expects a reinstatement after a drain too, as the finder proposed.
- **Cost:** A drained machine that returns while its team is down reinstates its generation, as an undrained one does.
