# A surviving process let a resumed log decide the recovery

- **Found by** the model that wrote the first fix for resumed logs, by reading. Repeated with a log in QEMU.
- **Symptom.** A log's machine resumed from a snapshot of its memory while the other logs were down and the storage nodes had restarted. One
  stateless node had kept running. The recovery ended at the snapshot, and an acknowledged commit was gone.
- **Cause.** The survivor made the failure count as a tolerated one, but nobody asked what it had seen.
- **Fix.** Every node follows the metadata stream, and now reports its position, which is a committed version. A log below it counts as
  restarted, so the recovery waits for the others. If one log decides alone and no process of another zone has survived, the recovery
  proceeds as one that may have lost commits: versions jump, and the absent logs are quarantined if they return with any later record.
- **Tests.** Both `ResumedLogMachine.*` failed before the fix.
- **Cost.** One field in a node's report. In the second case, teams refuse commits until a member follows the new logs, and an unacknowledged
  record also causes a quarantine.

## What cannot be detected

Take two runs. In the first, the other zones fail at time T. In the second, the log's zone gets a snapshot at T, the cluster commits on, the other
zones fail, and the snapshot resumes. If no reachable node has seen anything after T, every message to the controller is the same in both runs.
The first is the tolerated loss of two zones, so the recovery must proceed in both.

Connections break in both runs. A hypervisor may restore the guest's clocks with its memory, so the process need see no gap. Only a comparison
of wall clocks could differ, and a wrong clock would then block a tolerated recovery.

Idle commits are 200 ms apart, and a follower hears of them every 250 ms. So a survivor also misses a snapshot from about the last second
before the failure, or from after its own isolation. A returning log is then quarantined if it knows a lost version to be committed. It is
still deleted if all of its later records were in flight together, because every ordinary failure leaves such a tail.

`KnownIssue.ResumedLogLosesCommitsThatNoReachableNodeHasSeen` shows the loss, as an expected failure.
