#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "roles/distributor/node_health_table.h"
#include "roles/distributor/shard_layout.h"

namespace cirrus::distributor {

// A team in one round of the planning of moves.
struct TeamLoad {
  // The disk space of one of the team's shards.
  int64_t get_file_bytes(const PlacedShard& shard) const {
    return shard.measurement == nullptr ? unmeasured_shard_bytes : shard.file_bytes;
  }
  int64_t count_idle_bytes() const;

  // Whether the members of both teams permit a move. Only an evacuation adds load to a suspect.
  bool may_send_to(const TeamLoad& destination) const {
    return destination.id != id && destination.can_receive &&
           (is_evacuating || !destination.has_suspect) &&
           copies.permits_move_to(destination.copies, is_evacuating);
  }

  TeamId id = kNoTeam;
  std::vector<NodeInfo> nodes;  // The live members.
  Load load;                    // As it will be after the running moves.
  std::vector<const PlacedShard*> idle_shards;
  size_t move_count = 0;  // Without the held moves, which copy nothing.
  size_t held_move_count = 0;
  double moving_bytes = 0;
  double busy_moving_bytes = 0;  // The part of `moving_bytes` in shards with noticeable traffic.
  bool is_sending = false;

  // An equal share of the tables that the measured shards do not explain.
  int64_t unmeasured_shard_bytes = 0;
  // The disk space that the running moves and the deletion of moved rows will free.
  int64_t leaving_bytes = 0;
  // Limits the incoming moves of the receiver of a dissolution.
  int64_t max_incoming_bytes = INT64_MAX;
  int64_t incoming_bytes = 0;

  CopyCounts copies;
  bool is_evacuating = false;
  bool is_full = false;
  bool is_short_of_space = false;  // It is full, must restrict a tenant, or is within its margin.
  bool can_receive = false;
  bool has_suspect = false;
  // Such a team gives up no shard for its size: the move would slow the rebuild, or restart an
  // evacuation that the rebuild has just cancelled.
  bool is_rebuilding = false;

  // Set if all shards of an evacuated team fit on others, to the purpose that they then need.
  std::optional<TransferPurpose> evacuation_purpose;
  // The one team that may receive its held moves, because the whole member transfer fits.
  TeamId transfer_destination = kNoTeam;
};

using TeamLoads = std::map<TeamId, TeamLoad>;

// Describes the members and the disks of each team, but assigns no shard to it.
TeamLoads assess_teams(const Metadata& metadata, const NodeHealthTable& health_table,
                       const ShardLayout& layout, const std::set<TeamId>& incomplete_teams);

}  // namespace cirrus::distributor
