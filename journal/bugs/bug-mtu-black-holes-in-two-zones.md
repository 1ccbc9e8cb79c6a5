# MTU black holes in two of five zones stop commits for over 5 s

- **Found by:** a model that tested the [fix for an MTU black hole on the controller](bug-mtu-black-hole-keeps-controller.md).
- **Symptom:** Two nodes other than the controller lose packets above 1,500 bytes, incoming or in both directions. Commits stopped for over 5 s in 8 of 85 trials
  before that fix (10.2 s at most), and in 16 of 83 after it (16.8 s). Its resignation occurred in only 2 trials, so it does not explain the difference. Four to six
  clusters shared four cores, and there was no control run.
- **Cause:** According to the logs, healthy controllers resign by the earlier rules, faulty nodes win elections, and each term recruits the faulty nodes again.
- **Fix:** Every test of a link used small packets. The pings among recruits now have 1,600 bytes of padding, and so has a new or changed candidacy, so such a node gets neither a role nor a lasting term.
  In 240 simulated runs, the gap exceeded 5 s in 9 before (13.4 s at most), in 2 with the padded pings alone (6.0 s), and in none with both (3.2 s).
- **Cost:** Such a node loses its connections to the coordinators again and again. A path that passes 1,600 bytes but no jumbo frame is not detected.
- **Test:** `MtuBlackHole.InTwoOfFiveZonesStopsCommitsForLessThanFiveSeconds`. The simulator drops only outgoing packets.
