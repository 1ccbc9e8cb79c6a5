# An old copy that followed a forced recovery outranks a seed (open)

- **Found by:** a model that retested the [fix for uncorrected seeds](bug-undurable-seed-counts-as-newest.md).
- **Symptom:** The logs and team A are restored from snapshots, while team B is current. The operator accepts A's loss. All nodes fail 0.5 s after `salvage_planned`, and the logs are lost.
  `recover --without-logs` then removed the 6 tenants created after the snapshot, with about 800 acknowledged commits, and did not list them. Both copies of B were running and knew them. Also, 6 deleted tenants returned.
- **Frequency:** 3 of 5 runs on real processes, and 3 of 3 if the logs and coordinators are restored twice. Before cb144f0a, 1 of 5 and 1 of 2. None of 2 runs with the second fault after 20 s.
  That commit remains, because its own case loses data without it.
- **Cause:** A's copies follow the first forced recovery, and persist a position in its timeline, although their rows and tenants end at the fork. The copies that seed no team keep that position.
  After the metadata is reset, `get_position_version` no longer caps it at the first fork. B's uncorrected seed ranks lower, at the version of its rows, so `find_copy_ahead_of_metadata` takes the tenants from A's copy.
- **Test:** `RepeatedSalvageKnownIssue.StaleFollowerDecidesTheTenantsOfTheNextSalvage`, an expected failure. Neither of its symptoms appears if A's other copies are wiped at the second fault,
  or if that fault comes 500 ms after both seeds have opened.
- **Untried fix:** Record the capped `RowVersion` in the marker of such a copy, as `uncorrected_seed` does for a seed. Write it with every batch while the salvage is pending, because the node can fail before its copy is stranded.
