# A recovery discarded commits that running storage nodes knew

- **Found by** a model that tested leads on the operator's tools.
- **Symptom.** All logs restarted on snapshots while the storage nodes ran. In 4 of 60 restarts the recovery completed without a command,
  a tenant was gone, and every storage copy was stranded.
- **Cause.** The recovery checks the committed versions of registered nodes, and could finish before any storage node had registered.
- **Fix.** If a group has no continuous log, the controller reads the teams from the fenced logs, and waits up to 30 s for a member of each.
- **Tests.** `RestartedLogs.ThreeOldDisksWaitForWhatALateStorageNodeKnows` and `.ThreeOldDisksWaitForWhatARestartedStorageNodeHasStored`.
- **Cost.** After a restart of all logs, the controller loads the metadata once more, and a team that is down delays all commits by 30 s.
