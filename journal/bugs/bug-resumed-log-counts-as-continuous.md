# A log that resumed from a snapshot of its memory counted as continuous

- **Found by** a model that tested the core.
- **Symptom.** All nodes crashed, and one log's virtual machine resumed from a snapshot with its memory. If the other logs started later, it
  decided the recovery alone, and commits were gone. If they ran, the recovery waited for a version that both of them had.
- **Cause.** Whether a log has restarted is in its process's memory, which the snapshot restores.
- **Fix.** The controller treats a log as restarted if it lacks a known committed version. It also does so if `replica_count` zones have
  failed or restarted, and no process outside the log's zone has outlasted that.
- **Tests.** `ResumedLog.IsNotContinuousIfItLacksACommittedVersion` and `RestartedLogs.OnlyProcessThatHasNotRestartedDecidesNothing`.
- **Cost.** A log that is the only survivor of a power loss waits for the other logs of its group, or for the operator.
- **Not fixed.** While a process of another zone still runs, or only the zones of the other logs have failed, the controller gets the same
  replies as after the loss of two zones, from which it must recover at once. A resumed log then still loses the commits that no other log or
  storage node reports as committed. So do resumed machines in two zones.
