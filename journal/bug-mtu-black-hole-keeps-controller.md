# A controller that lost its large packets kept its term, and commits stopped for 9 s

- **Found by:** a model that tested the core.
- **Symptom:** Four nodes have all roles, and the controller's node loses its outgoing packets above 1,500 bytes. Commits stopped for over 5 s in 9 of 18 trials,
  and for 9.3 s at most. No data was lost.
- **Cause:** A large message stalls its connection, but pings and election messages pass on each new one. The controller blamed healthy recruits after each
  timeout of 1.5 s, and each recruitment restarted the 3 s after which it resigns. If it lost the coordinators' majority, it had no penalty in the next election.
- **Test:** `MtuBlackHole.OnTheControllerStopsCommitsForLessThanFiveSeconds`, which is expected to fail.
