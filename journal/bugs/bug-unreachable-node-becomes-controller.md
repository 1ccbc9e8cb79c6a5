# A node whose port was blocked won the election, and commits stopped for 20 to 67 s

- **Found by:** a model that tested the fix for MTU black holes.
- **Symptom:** One of five nodes in five zones drops packets to its port, but its own connections work. If the controller failed and that node succeeded it, commits
  stopped for 20 s, in 0.2.0 too. With both directions blocked, the gap was at most 1.5 s in 12 trials. With two such nodes, the healthy controller sometimes resigns,
  so no further failure was needed. No data was lost.
- **Cause:** A candidate needs only outgoing connections, but no node can register with it. No relayed heartbeat arrives either, so it kept its term for the whole
  `successor_resignation_timeout` of 20 s. By reading, the longer terms arise because a single log's reply without a witness briefly starts the wait for the teams,
  which resets the blocked time once in an attempt of 5 s.
- **Fix:** A candidate that lacks the controller's view has the coordinators of other zones [ping it](../../docs/design/coordination.md#the-election). If none can,
  it gets a penalty, and as the controller it resigns after 1.3 s. The penalty never withdraws a candidacy, and is below that of a recent resignation.
- **Not tried:** Resigning whenever no coordinator registers. Coordinators also fail to register while they open their disks, or are refused after a restore.
- **Tests:** `BlockedPort.*`, of which the three `*LessThanFiveSeconds` fail without the fix. The other two, and
  `RestartedLogs.BlockedPortEndsNoTermThatHasWaitedForAnAbsentTeam`, cover a slow network, a sole candidate and a deliberate wait.
- **Cost:** While a new controller has published no view for 200 to 400 ms, each coordinator pings each candidate about once a second. No message is new.
- **Limits:** Two blocked nodes both get a term if all other candidates have resigned in the last 30 s, which caused the maximum below. A blocked node that runs
  0.2.0 still keeps its term for 20 s. A blocked controller does not resign during the wait for an absent team.

The commit gap on real processes, with a load average of about 100 on 32 cores. With one blocked node, the measurement starts 0.5 s after the kill.

| Fault | Build | Trials | Above 5 s | Maximum |
|---|---|---|---|---|
| One blocked node, and the controller is killed | Before | 2 | 1 | 20.2 s |
| | After | 24 | 0 | 1.6 s |
| Two blocked nodes | Before | 20 | 3 | 67.1 s |
| | After | 72 | 0 | 4.5 s |
