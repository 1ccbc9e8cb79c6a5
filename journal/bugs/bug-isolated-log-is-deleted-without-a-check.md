# An isolated log node deleted its log without asking storage

- **Found by** a model that read the code. `IsolatedLog.IsKeptWhileStorageNeedsIt` confirmed it.
- **Symptom.** A log node ran, cut off, through a retirement and a rollback of all storage disks. With the next view it deleted the last copy of acknowledged commits.
- **Cause.** Only a log that was reopened after a restart waited for a durable copy of each team.
- **Fix.** Every retired log does. It costs one request for each team and log node at each retirement, and a log stays while a whole team is down.
