# Recoveries without a fault set the tail latency

- **Found by:** the fleet run, in which four recoveries moved roles to less busy nodes after the faults had ended ([the measurements](../where-the-time-goes.md)).
- **Cause:** Each improvement had its own delay and no common limit. A broken link of a read version proxy also ended the generation, and two accusations of one node by such proxies did so however far apart they were.
- **Fix:** Less contention, a slow machine and fewer roles share one recovery in 10 minutes (`ImprovementBudget`). A successor starts with the budget used. Faults, drains, operators,
  growth and a better spread are not limited. The read version proxies of one zone are replaced if no other role needs their broken links; a second such fault within 10 s ends the generation. Accusations expire after 10 s.
- **Cost:** An added or returned machine can wait 10 minutes for a transaction role, and a role can stay that long on a slow machine. A link fault of a log that first shows at a read version proxy costs one more link check.
- **Not fixed:** The fleet's "the resolver seemed silent" was a false verdict under load, which no budget covers; see [one possible cause](bug-reached-node-is-silent.md).
- **Test:** `ImprovementBudget.*`, `ProxyLink.*`, and the simulator's script `no_fault`.
