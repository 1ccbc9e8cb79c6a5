# A node whose port is blocked wins the election, and commits stop for 20 to 46 s (open)

- **Found by:** a model that tested the fix for MTU black holes.
- **Symptom:** One of five nodes in five zones drops packets to its port, but its own connections work. If the controller fails and that node succeeds it, commits
  stop for 20 s, in 0.2.0 too. With both directions blocked, the gap was at most 1.5 s in 12 trials. With two such nodes, the healthy controller resigns: in 5 of 57
  trials, commits stopped until the fault ended after 25 s, or for 46.4 s under a longer fault. No data was lost.
- **Cause:** A candidate needs only outgoing connections, but no node can register with it. No relayed heartbeat arrives either, so it keeps its term for the whole
  `successor_resignation_timeout` of 20 s.
- **Fix:** None was tried. A controller could resign early if coordinators support its claim, but none of them registers.
- **Test:** `ElectionKnownIssue.NodeWithABlockedPortBecomesTheController`, an expected failure, with one blocked node.
