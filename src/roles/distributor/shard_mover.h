#pragma once

#include <map>
#include <set>

#include "roles/distributor/metadata_editor.h"
#include "roles/distributor/node_health_table.h"

namespace cirrus::distributor {

// Ends the moves that the metadata shows as running: it switches a shard's owner once the
// destination's copies are durable, or cancels the move if the destination cannot receive.
// It also cancels an evacuation whose team has regained a member. A swapped shard is never
// cancelled: it goes to the first of its teams that has enough copies.
class ShardMover {
 public:
  ShardMover(RoleContext context, MetadataEditor& editor, const NodeHealthTable& health_table);

  // Starts to supervise each running move that is not supervised yet.
  void supervise_moves();

  // Returns the ranges of the held moves: those whose copies are durable, and whose destination
  // needs a further member.
  std::set<KeyRange> list_held_ranges(const Metadata& metadata) const;

  size_t get_running_move_count() const { return supervised_ranges_.size(); }
  uint64_t get_completed_move_count() const { return completed_move_count_; }

 private:
  // The members of `team` whose copies are durable, for the move that runs at
  // `move_version`. A restart or a rebuild may undo a copy, so every round asks all members. Those
  // that confirm in two consecutive rounds had their copies at the same time.
  struct Confirmation {
    // Each is the member's record at the time of the request, which a restart changes.
    std::vector<TeamMember> last_round;
    std::vector<TeamMember> previous_round;
    int64_t foreign_delta_count = -1;
    Version move_version = 0;
    TeamId team = kNoTeam;
  };

  Task<> announce_tenants(TeamId team_id);
  Task<> supervise_move(KeyRange range, Shard shard);
  Task<> collect_confirmations(const KeyRange& range, Confirmation& confirmation);
  bool keeps_enough_copies(const Metadata& metadata, const Team& source,
                           const Team& destination) const;
  bool must_cancel_move(const Metadata& metadata, const KeyRange& range, const Shard& shard) const;
  bool is_move_durable(const Team& destination, const Confirmation& confirmation) const;
  Result<Changes> plan_move_end(const Metadata& metadata, const KeyRange& range, const Shard& shard,
                                Confirmation& confirmation);

  RoleContext context_;
  MetadataEditor& editor_;
  const NodeHealthTable& health_table_;
  std::set<KeyRange> supervised_ranges_;
  // The supervised ranges whose owner has lacked a member, and the teams that lack one now.
  std::set<KeyRange> evacuated_ranges_;
  std::set<TeamId> incomplete_teams_;
  std::map<TeamId, TeamId> transfer_destinations_;
  std::map<KeyRange, Confirmation> held_moves_;
  uint64_t completed_move_count_ = 0;
  TaskGroup tasks_;
};

}  // namespace cirrus::distributor
