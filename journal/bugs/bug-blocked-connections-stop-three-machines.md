# A firewall between two of three machines stopped commits for 21 s

- **Found by:** a model that retested the fixes. 0.2.0 has it too.
- **Symptom:** If one machine could not open connections to another, but accepted them, commits stopped for 5 to 21 s.
- **Cause:** Only the third machine can recover such a cluster. A controller resigned early if a node could not reach it, but not if it could not
  reach a node. The simulator's one-way partitions drop packets, which breaks the connections of both sides, so no test had this fault.
- **Fix:** A link check notes a node that answers a peer but not the controller. A blocked recovery then resigns as it does for a relayed node. So does
  the controller of a stalled generation that cannot do without that node.
- **Test:** `ThreeMachines.CommitWithinFiveSecondsIfOneCannotConnectToAnother` failed with 20 of 20 seeds, and passes with them. On real processes the gap fell
  from 20.7 to 2.0 s, in two runs each.
- **Cost:** None.
