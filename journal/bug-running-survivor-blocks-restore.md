# A node that ran during a restore made the snapshots unusable

- **Found by:** a model that retested the advice of `status` (2 of 2).
- **Symptom:** One stateless coordinator kept running while all other nodes were restored. `force-coordinators` was refused, and `recover --without-logs` listed
  the loss of all 50 commits from before the snapshots.
- **Cause:** The restored nodes adopt the survivor's view, and replace their stored cluster state with it. No node then has the state that names the restored logs.
- **State:** Open; no fix was tried. A node must adopt a newer view, so a fix would store earlier states too. The refusal and the manual now say to stop every
  node and restore again.
