#include "roles/distributor/team_load.h"

#include "roles/distributor/team_evacuation.h"
#include "roles/distributor/team_state.h"

namespace cirrus::distributor {
namespace {

// Sums over the shards that a team owns or receives.
struct ShardTotals {
  double stored_bytes = 0;
  int64_t owned_file_bytes = 0;
  int64_t unmeasured_count = 0;
};

// The disk space of the member's rows that belong to no shard of its team, and await deletion.
int64_t estimate_dropped_bytes(const StorageProgress& progress, const ShardTotals& totals) {
  const auto stored_bytes = static_cast<double>(progress.stored_bytes);
  if (totals.unmeasured_count > 0 || stored_bytes <= totals.stored_bytes) return 0;
  const auto file_bytes = static_cast<double>(progress.file_bytes.value_or(progress.stored_bytes));
  return static_cast<int64_t>(file_bytes * (1 - totals.stored_bytes / stored_bytes));
}

TeamLoad assess_team(const Team& team, const NodeHealthTable& health_table,
                     const ShardTotals& totals) {
  TeamLoad result{.id = team.id, .is_full = team.is_full, .is_short_of_space = team.is_full};
  result.is_rebuilding = health_table.count_members(team, {MemberState::copying}) > 0;
  result.copies = health_table.count_copies(team);
  result.can_receive =
      can_receive_shards(team, health_table) && health_table.are_all_survivors_alive(team);
  for (const TeamMember& member : team.members) {
    const NodeReport* report = health_table.find_live_node(member.node.id);
    if (report == nullptr) continue;
    result.nodes.push_back(report->node);
    result.has_suspect |= !health_table.is_healthy(member.node.id);
    const bool is_short = team.restrictions.empty() ? health_table.get_surplus_bytes(*report) < 0
                                                    : !health_table.can_end_restrictions(*report);
    if (!is_short && !health_table.is_disk_full(*report, team.is_full)) continue;
    result.is_short_of_space |= is_short;
    result.leaving_bytes =
        std::max(result.leaving_bytes, estimate_dropped_bytes(*report->storage, totals));
  }
  const int64_t unmeasured_bytes =
      health_table.get_disk_space().get_copy_bytes(result.nodes) - totals.owned_file_bytes;
  if (totals.unmeasured_count > 0 && unmeasured_bytes > 0)
    result.unmeasured_shard_bytes = unmeasured_bytes / totals.unmeasured_count;
  return result;
}

}  // namespace

int64_t TeamLoad::count_idle_bytes() const {
  int64_t byte_count = 0;
  for (const PlacedShard* shard : idle_shards) byte_count += get_file_bytes(*shard);
  return byte_count;
}

TeamLoads assess_teams(const Metadata& metadata, const NodeHealthTable& health_table,
                       const ShardLayout& layout, const std::set<TeamId>& incomplete_teams) {
  std::map<TeamId, ShardTotals> totals;
  for (const PlacedShard& shard : layout.shards) {
    ShardTotals& owned = totals[shard.placement.owner];
    owned.stored_bytes += shard.stored_bytes;
    owned.owned_file_bytes += shard.file_bytes;
    owned.unmeasured_count += shard.measurement == nullptr ? 1 : 0;
    if (shard.is_moving()) totals[shard.placement.destination].stored_bytes += shard.stored_bytes;
  }
  TeamLoads teams;
  for (const auto& [id, team] : metadata.get_teams()) {
    TeamLoad& load = teams[id] = assess_team(team, health_table, totals[id]);
    if (incomplete_teams.contains(id)) load.can_receive = false;
  }
  for (const TeamId id : find_waiting_teams(metadata, health_table))
    teams.at(id).can_receive = false;
  return teams;
}

}  // namespace cirrus::distributor
