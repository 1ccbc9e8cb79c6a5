# A process whose host name had passed to its replacement counted as a replica

- **Found by:** a model that tested the operator's tools (`replaced_machine_counts_as_replica`, `replaced_machine_wins_election`).
- **Symptom:** a hung machine resumed after a new node had taken its host name. It joined a team that nobody could read from, a
  drain exited 0, and as the controller it stopped commits for 20 s.
- **Cause:** a node confirmed its address only at its start, and the controller checked an address only when a boot id changed.
- **Fix:** an address has one session. The controller checks every address that two ids report. An unregistered node asks the
  coordinators every 2 s who answers at its address, and exits if another process does. Not covered: a name that leads nowhere.
- **Test:** `DuplicateNode.ProcessWhoseHostNameHasPassedToANewNodeExits` fails without the controller's check. Both scripts pass;
  in the first, the drain now waits for a spare.
- **Cost:** one round trip when a node registers at a reused address, and one request to each coordinator every 2 s from a node
  without a controller.
