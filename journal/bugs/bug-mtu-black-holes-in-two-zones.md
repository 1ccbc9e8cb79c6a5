# MTU black holes in two of five zones stop commits for over 5 s (open)

- **Found by:** a model that tested the [fix for an MTU black hole on the controller](bug-mtu-black-hole-keeps-controller.md).
- **Symptom:** Two nodes other than the controller lose packets above 1,500 bytes, incoming or in both directions. Commits stopped for over 5 s in 8 of 85 trials
  before that fix (10.2 s at most), and in 16 of 83 after it (16.8 s). Its resignation occurred in only 2 trials, so it does not explain the difference. Four to six
  clusters shared four cores, and there was no control run.
- **Cause:** According to the logs, healthy controllers resign by the earlier rules, faulty nodes win elections, and each term recruits the faulty nodes again.
- **Fix:** None was tried. The [check for a blocked port](bug-unreachable-node-becomes-controller.md) does not apply, because pings and registrations reach these nodes.
- **Test:** `MtuBlackHoleKnownIssue.InTwoOfFiveZonesStopsCommitsForOverFiveSeconds`, an expected failure. The simulator drops only outgoing packets.
