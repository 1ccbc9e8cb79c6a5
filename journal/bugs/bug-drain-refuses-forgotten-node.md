# `drain` refuses the address of a dead node that the cluster has forgotten

- **Found by:** a model tester.
- **Symptom:** A node died and was replaced in all its roles. After a restart of the controller, `drain` exits 1 for its address, and changes nothing.
  After a recovery that may have lost commits, it also refuses a dead node that was drained.
- **Cause:** Only the controller's memory lists a node without a role, unless that node represents its zone in the register.
- **Open.** Two fixes were rejected by reasoning, and none was built:
  - Accepting any unknown address would print "can be stopped and wiped" for a mistyped one, while the intended node keeps its data.
  - Listing every node in the register adds a write for each new node, and enlarges every view with the size of the cluster.
- **Workaround:** None is needed for the data: such a node has no role, and blocks neither a repair nor a stop.
- **Test:** `drain_refuses_forgotten_node`, which is expected to fail. It passes if the controller keeps running.
