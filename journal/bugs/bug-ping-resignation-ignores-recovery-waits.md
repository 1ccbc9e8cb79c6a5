# A resignation for unanswered pings ended the wait for a forked history, and restarted that for a team

- **Found by:** a model that tested the [fix for MTU black holes](bug-mtu-black-hole-keeps-controller.md), which introduced the bug.
- **Symptom:** The controller's connections to two nodes drop packets for 0.65 s. If two forked histories were waiting, both committed for 1.5 s, and stopping one
  lost 10 to 13 acknowledged keys. If the recovery had waited 24 s for an absent team, it took 55 s instead of 30 s.
- **Cause:** Both waits prevented a resignation by resetting the recovery's blocked duration, which the ping rule does not read.
- **Fix:** The ping rule does not apply while `Recovery::has_wait_state()`: a conflicting controller is known, or this recovery has begun the wait for the teams.
- **Tests:** `ForkWait.ContinuesAfterUnansweredPings` and `RestartedLogs.UnansweredPingsDoNotRestartTheWaitForAnAbsentTeam`. On real processes, neither history
  committed in 4 runs, and the recovery took 30.2 s in 3 runs. A fifth run of the fork failed in its setup, before the fault.
- **Cost:** After all logs of a group have restarted, only the earlier, slower rules end the term of a controller with an MTU black hole.
- **Related:** [Any other change of controller](bug-controller-change-ends-fork-wait.md) also ended the wait for a forked history.
