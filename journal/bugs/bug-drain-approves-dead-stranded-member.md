# `drain` approved a dead member that had reported a stranded copy

- **Found by** a model that retested the drain of a newer node on real processes.
- **Symptom.** After a restore, a member returned with the only copy of later commits, and failed before its rebuild ended. `drain` approved its wipe.
- **Cause.** The controller dropped its record of the member as soon as that ran, and a member's stranded copy did not count by itself. A second gap followed the
  rebuild: the node counted its quarantine directories only every 2 s.
- **Fix.** A node reports whether its stranded copy may hold lost commits, and the controller records every such node. A node counts its quarantine directories as soon
  as its stranded copy is gone.
- **First attempt.** The controller kept its record while the copy was stranded. That missed a node that it had never recorded, and also blocked for outdated copies.
- **Tests.** `DrainAfterRestore.MemberThatFails*`, which failed before their parts of the fix, and `UnusedDataRecord.CoversAStrandedMember*`.
- **Cost.** One field in a node's report.
