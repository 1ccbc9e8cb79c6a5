# A second block of connections among three machines stopped commits for up to 9.5 s

- **Found by:** a model that retested the fix for the first block: 5.5 to 6.9 s on real processes, 3 of 3.
- **Causes:** The election ranked candidates by their number of resignations, so a node without the needed link won several terms in a row while the
  only fit node carried its earlier ones. And once one machine had all stateless roles, no other node needed a link to the silent log, so nothing showed
  the controller that its own link was at fault. It waited 3 s, not 0.2 s.
- **Fix:** The latest resignation weighs most, so the candidates take turns. In a link check, one node in each of three zones pings all nodes. The
  check does not wait for those answers.
- **Test:** `ThreeMachines.CommitWithinFiveSecondsInEachOfManyBlocks` failed with 17 of 20 seeds. With the first change alone, gaps of 6.9 s remained. With both,
  all 20 pass. On real processes, a second model measured at most 2.9 s with one node on each machine.
- **Cost:** Three more requests, with their pings, in each link check.
- **Still open:** The turns go by node, and a candidacy names no zone. That model measured 6.1 s with two stateless nodes on each machine, and 8.4 s with four.
  `ElectionKnownIssue.*` shows it, as an expected failure. The [check for a blocked port](bug-unreachable-node-becomes-controller.md) does not apply, because
  the third machine reaches every candidate.
