# `force-coordinators` accepted a retired node

- **Found by** a model that read the drain code.
- **Symptom.** A node that `drain` had approved for wiping became the only coordinator.
- **Cause.** The command did not read the retired nodes of the state that it installs.
- **Fix.** It refuses such a node before it writes anything.
- **Test.** `SingleHistory.ForcedChangeRefusesARetiredNode` failed before the fix.
- **Cost.** A retired node is asked for its state only if the cluster file or another node's state names it.
