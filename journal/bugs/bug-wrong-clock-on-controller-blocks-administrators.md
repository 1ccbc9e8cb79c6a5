# A wrong clock on the controller's node refused administrators

- **Found by:** a model that retested the fix for proxies with a wrong clock.
- **Symptom:** With that clock 2 h ahead, a valid credential of 1 h could not change the configuration. If one machine ran most nodes and had the
  wrong clock, `status` blamed the other machines, and the roles moved to it.
- **Cause:** Placement avoided such a node, but the election did not. The median counted nodes.
- **Fix:** The view lists the nodes with a wrong clock. They rank low in the election, and a listed controller resigns once. The median counts each zone once.
- **Tests:** `tests/cluster/test_wrong_clock.py` fails on real processes without the fix. `ClockProblem.ZoneWithMostNodesDoesNotDecideTheMedian` covers the median.
- **Cost:** One optional field in the view, and one recovery. If most zones share a wrong clock, `status` blames the others.
- **A regression:** With two zones, the lower median moved the controller from a correct clock to a slow one (3 of 3, found by a second model). A tie now
  blames no node and moves no role, and `status` reports the difference (`ClockProblem.BlamesNoNodeIfHalfOfTheZonesDiffer`).
  That took one wrong node of four in two zones for a tie (3 of 3, a third model), so the median of medians became a weighted median (`NamesOneOfFourNodesInTwoZones`).
