# `create` succeeded on nodes of a running cluster

**Found by** a model that tested the operator's tools.

**Symptom.** With a cluster file that named only former coordinators, `create` exited 0 and wrote the register of a second instance.

**Cause.** It checked only the register value, which a node that is no coordinator lacks.

**Fix.** Each node reports the instance that it has joined, and `create` refuses any but that of the interrupted creation that it repeats.

**Test.** `SingleHistory.CreationIsRefusedByNodesThatAreNoCoordinators`.

**Cost.** One field in a reply. Nodes of 0.2.0 do not send it.
