# `drain` approves the wipe of a hung disk whose copy may hold lost commits

- **Found by** a model that looked for twins of [the dropped role](bug-drain-approves-data-of-dropped-role.md), in the simulator. It was not run on real
  processes.
- **Symptom.** A member returned from a missed restore with a damaged newer copy, and its disk then hung. The controller retired it while its process ran,
  although the same node would have blocked the drain if it had been down.
- **Cause.** `describe_remaining_data` consulted `unused_data_holders` only for a dead node. For a live node with a hung disk it looked for quarantined and
  stranded data, and a damaged copy is neither.
- **Fix.** A holder whose disk hangs blocks its drain.
- **Test.** `DrainAfterRestore.MemberWhoseDiskHangsWithADamagedNewerCopyBlocksIt` retires the node without the fix.
- **Cost.** That drain waits until the disk answers, or a node with an empty directory runs at its address.
