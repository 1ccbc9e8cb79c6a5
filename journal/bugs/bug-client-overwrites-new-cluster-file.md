# A running client overwrites a cluster file that names another cluster

- **Found by:** a model that tested the clients.
- **Symptom:** An operator pointed the file at a new cluster. After a drain in the old one, it named the old cluster again, and
  new processes committed there.
- **Cause:** Clients and nodes rewrote the file at each change of the coordinators, whatever it held.
- **Fix:** Both use `ClusterFileUpdater`, which keeps a file with another id, or without any coordinator that the process has
  known.
- **Test:** `ClusterFile.UpdateKeepsTheFileOfAnotherCluster` fails without the check. The script passes.
- **Cost:** None.
