# A controller that lost its large packets kept its term, and commits stopped for 9 s

- **Found by:** a model that tested the core.
- **Symptom:** Four nodes have all roles, and the controller's node loses its outgoing packets above 1,500 bytes. Commits stopped for over 5 s in 9 of 18 trials,
  and for 9.3 s at most. No data was lost.
- **Cause:** A large message stalls its connection, but pings and election messages pass on each new one. The controller blamed healthy recruits after each
  timeout of 1.5 s, and each recruitment restarted the 3 s after which it resigns. If it lost the coordinators' majority, it had no penalty in the next election.
  The rule that a controller resigns when two zones do not answer it applied only between recoveries.
- **Fix:** A recovering controller pings its connected nodes, and resigns if nodes in two zones send heartbeats but answer no ping. A ping stalls behind a lost
  request, but waits for no tail, disk or free space. The rule applies only if the term's last generation has committed. Without that condition, a simulated
  network with a round trip of 440 ms had 63 resignations and completed no recovery.
- **Not kept:** A penalty for a term that ends without a majority changed none of 180 simulated gaps. On real processes the median was the same, and the maximum
  2.8 s in 36 trials. Counting failed recruitments as blocked time was not tried: a successor starts again with the shortest timeout, so a long tail might never be copied.
- **Tests:** `MtuBlackHole.OnTheControllerStopsCommitsForLessThanFiveSeconds`, whose seeds had gaps of up to 12.4 s, and
  `MtuBlackHole.SlowNetworkCausesOnlyOneResignation`.
- **Cost:** A ping to each connected node every 200 ms of a recovery. If round trips exceed 400 ms, a recovery may restart once under another controller.
- **Limit:** A node that is elected while it has the fault has committed nothing, so only the earlier rules end its term.
  The same holds in [two waits of the recovery](bug-ping-resignation-ignores-recovery-waits.md).

The commit gap on real processes, with four nodes and a load average of 36 to 123 on 32 cores:

| Build | Trials | Above 5 s | Median | Maximum |
|---|---|---|---|---|
| Before | 37 | 10 | 3.6 s | 9.7 s |
| After | 36 | 0 | 1.6 s | 4.1 s |
