# `status`, `maintenance` and `/safe-to-stop` approve a stop that ends service

- **Found by:** models that tested the operator's tools (`may_fail_counts_hung_log_node`, `safe_to_stop_forgets_dead_node`, `maintenance_approves_needed_zone`).
- **Symptom:** After an approved stop, nothing committed until the zone returned. `status` also said "of which 4 may fail" with four of nine coordinators down.
- **Cause:** Each had its own rule. `status` counted every live log node as a recruit, `maintenance --zone` and its extension checked no tolerance, and `/safe-to-stop` refused
  only while the controller remembered a dead node. During a maintenance it counted copies by a third rule, which missed damage.
- **Fix:** The health assessment lists `ServiceRequirement`s: the usable votes, logs, copies and recruits, and how many zones of each must remain. The tolerance, the quorum line,
  `check_service_without()` and the drain's blockers all derive from that list. The controller reports which nodes lack log space or a link, and pings the recruits once a second for that.
- **Second find:** A model that tested the fix froze the file system of the spare, or made it read-only (`failed_spare_disk_is_counted`). Its only write was a speed probe, whose lane
  no report covered and whose error was dropped. A spare now probes on the lane of the commit path, and three failed probes end the node.
  It also creates a file every 5 s, and reports no free space if it lacks inodes or quota for that.
- **Third find:** The same model dropped the spare's large packets (`spare_without_large_packets_is_counted`). The pings are now padded, go both ways, and a failure counts for 10 s.
- **Cost:** A cluster of more than three zones, of which only three accept logs, gets no log zone approved; before, `/safe-to-stop` gave 200. A fault is known only after about 3 s.
- **Test:** `StopApprovals.*`, `ReplicationSummary.CountsOnlyTheCoordinatorsThatVote`, and the simulator's script `approved_stop`.
