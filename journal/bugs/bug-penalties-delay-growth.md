# Old penalties kept overloaded roles from growing

- **Found by:** a model that read the code.
- **Cause:** A new placement had to have no higher sum of penalties. If all nodes had one, each further role raised the sum, for up to 16 minutes.
- **Fix:** Growth for the load ignores the sum, unless it adds a node that has just failed, or that has a link fault or a hung disk.
- **Cost:** Under overload, a node that failed 5 to 60 s ago can get a role. A penalty still outranks contention, so a single node without one gets all proxies.
- **Test:** `PlacementTest.OverloadedProxyGetsASecondAlthoughAllNodesHavePenalties`.
