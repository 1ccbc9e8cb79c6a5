# An old copy that followed a forced recovery outranks a seed

- **Found by:** a model that retested the [fix for uncorrected seeds](bug-undurable-seed-counts-as-newest.md).
- **Symptom:** The logs and team A are restored from snapshots, while team B is current. The operator accepts A's loss. All nodes fail 0.5 s after `salvage_planned`, and the logs are lost.
  `recover --without-logs` then removed the 6 tenants created after the snapshot, with about 800 acknowledged commits, and did not list them. Both copies of B were running and knew them. Also, 6 deleted tenants returned.
- **Frequency:** 3 of 5 runs on real processes, and 3 of 3 if the logs and coordinators are restored twice. Before cb144f0a, 1 of 5 and 1 of 2. None of 2 runs with the second fault after 20 s.
  That commit remains, because its own case loses data without it.
- **Cause:** A's copies follow the first forced recovery, and persist a position in its timeline, although their rows and tenants end at the fork. The copies that seed no team keep that position.
  After the metadata is reset, `get_position_version` no longer caps it at the first fork. B's uncorrected seed ranks lower, at the version of its rows, so `find_copy_ahead_of_metadata` takes the tenants from A's copy.
- **Twins:** The same ranking chooses rows and lists losses. If the logs were lost again before the first salvage, A's ranges counted as current, although no one had accepted their loss.
  The reset metadata also made that recovery count as salvaged, so B's copies counted as abandoned. Any older copy then decided the tenants, even one that had not followed the recovery.
- **Fix:** Every marker and `CopyDescription` of a copy that has followed a forced recovery holds its `UnsalvagedFork`, and `SalvageSources` ranks the copy at that version.
  The field ends when the copy passes a salvage that keeps its team, which the salvage marks in the team's stream. Tenant changes and the trimming of outcome records do not end it, because they also precede the salvage.
  With reset metadata, a forced recovery has abandoned no copy unless some copy has rows from after it. The listing still says that such a copy may be abandoned.
- **Tests:** The 4 `StaleFollower` scenarios fail without the fix. `UnsalvagedForkTest` covers rows and losses, and `FollowerVersions` the marker.
  On real processes, 4 of 4 runs lost tenants without the fix, and 0 of 9 with it. Of those runs, 2 and 4 restored the coordinators too.
- **Cost:** One optional field in the marker and in `CopyDescription`, and one empty entry for each team at a salvage. If the logs are lost again before a current copy has persisted the salvage, `recover` lists its ranges as a loss.
- **Limits, from reading:** A storage node of 0.2.0 records no fork, so its copy still ranks by its position. If A's seed has persisted its first entry and B's has not been converted, B's copies count as abandoned, and their ranges are listed.
