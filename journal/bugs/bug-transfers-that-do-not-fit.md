# Moves started although their rows did not fit

- **Found by:** a model that tested uneven clusters on real processes: `evacuation_fills_healthy_teams`, `full_teams_exchange_shards`, `spread_dissolves_team_forever`, `small_team_blocks_balancing`, `repeated_zone_names_strand_team`.
- **Symptoms:** an evacuation filled the healthy team and gained no copy. Two teams filled each other without end. A small team was formed and dissolved without end, or blocked all balancing.
- **Cause:** spares, moves, dissolutions and `status` each had their own test of space. Moves ignored the working space that rows add, and were admitted one by one. A full team offered all its shards.
  The rows of a cancelled move waited for the dead member whose loss had started it. Balancing tried only the lightest team. The placement policy allowed a replacement in the member's own zone, but the choice of spares did not.
- **Fix:** one [`DiskSpaceTable`](../../docs/design/distribution.md#space-for-transfers) with two thresholds. An evacuation uses a margin only if all of it fits, and a team unloads only its deficit.
  A dissolution needs a freed node that can hold the receiver, and limits the receiver's growth to that. A spare may replace the member of its own zone. Rows that a team never owned need one confirmation.
- **Rejected by reasoning:** stopping every evacuation at the margin, because `dead_drained_member_blocks_repair` has disks that hold both teams only within it. Two thresholds for starting and continuing a dissolution, because
  ordinary moves also looked like a start, which could repeat forever.
- **Wrong guess:** the first seeds of `uneven-disks` used disks smaller than one table. There a compaction makes a team within its margin full for a moment, because its output counts twice. That remains possible if the reserve is below the size of a compaction.
- **Tests:** `TransferSpace.*`, `LabelledCluster.SpreadsTeamsWhoseZoneNamesRepeatInEachAvailabilityZone`, `ShardMoves.DestinationOfACancelledMoveDeletesItsRowsWhileAnOwnerIsDown`, and one seed in 50.
- **Cost:** a team whose evacuation does not fit stays at two copies until space or a spare arrives. `status` now reports `fully replicated` beside a skew that no transfer can remove. The stored shard map has one more field.
