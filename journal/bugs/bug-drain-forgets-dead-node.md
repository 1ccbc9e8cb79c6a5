# `drain` of a dead node exited 1 after a restart of the controller (partly fixed)

- **Found by** a model that tested on real processes.
- **Symptom.** The command failed with `no node has the address` for a node that was down and had no duty left. It changed nothing.
- **Cause.** Only the controller's memory listed such a node. The register has the locations of drained nodes, but only `--undo` read them.
- **Fix.** A target without any other node now selects those locations, so an interrupted or finished drain can be repeated. A location does not count if
  another node has its address, or after a recovery that may have lost commits, in whose lost history another node may have had it.
- **Tests.** `test_repeated_drain_finds_a_node_that_the_controller_never_saw` failed before the fix.
  `RepeatedDrain.SelectsARecordedNodeOnlyIfNoOtherMayHaveItsAddress` covers the exceptions.
- **Cost.** None. The repeated command waits until the controller has run for 10 s, as for every node that is down.
- **Not fixed.** A node that was never drained, and that the cluster replaced by itself, is still refused after a restart of the controller; the error now
  names that possibility. Its address cannot be told from another spelling of a running node's address, for which an approval would lead to the wipe of
  a replica. Telling them apart needs every node in the register, because a node can fail together with the controller, and every view carries the register.
  That was not built.
