#include "roles/distributor/move_planner.h"

#include <algorithm>
#include <limits>

#include "base/probe.h"
#include "roles/distributor/evacuation_choice.h"
#include "roles/distributor/shard_planner.h"
#include "roles/distributor/team_planner.h"

namespace cirrus::distributor {
namespace {

// Two teams count as even while they differ by less than this fraction of the mean.
constexpr double kWeightTolerance = 0.2;
constexpr double kTrafficTolerance = 0.4;

// A shard below this fraction of both limits is not worth a boundary of its own.
constexpr double kTinyShardFraction = 1.0 / 64;

// Bounds the imbalance that one move of adjacent shards causes among the destinations.
constexpr size_t kMaxShardsPerMove = 32;

// Bounds the size of a delta.
constexpr size_t kMaxSwapsPerDelta = 64;

struct TeamLoad {
  TeamId id = kNoTeam;
  Load load;  // As it will be after the running moves.
  std::vector<const PlacedShard*> idle_shards;
  size_t move_count = 0;  // Without the held moves, which copy nothing.
  size_t held_move_count = 0;
  double moving_bytes = 0;
  double busy_moving_bytes = 0;  // The part of `moving_bytes` in shards with noticeable traffic.
  double usable_bytes = std::numeric_limits<double>::infinity();
  // What the team can receive and still stay well clear of its margin.
  double spare_bytes = std::numeric_limits<double>::infinity();
  size_t live_count = 0;
  CopyCounts copies;
  bool is_evacuating = false;
  bool is_full = false;
  bool is_short_of_space = false;  // It is full, must restrict a tenant, or is within its margin.
  bool can_receive = false;
  bool has_suspect = false;
  // Such a team gives up no shard for its size: the move would slow the rebuild, or restart an
  // evacuation that the rebuild has just cancelled.
  bool is_rebuilding = false;
};

class MovePlanner {
 public:
  MovePlanner(const Metadata& metadata, const NodeHealthTable& health_table,
              const ShardLayout& layout, const std::set<KeyRange>& held_ranges,
              const DistributorOptions& options, MoveBudget& budget)
      : metadata_(metadata),
        health_table_(health_table),
        layout_(layout),
        options_(options),
        budget_(budget),
        transfer_destinations_(find_transfer_destinations(metadata)) {
    const std::set<TeamId> incomplete_teams = find_teams_to_evacuate(metadata, health_table);
    for (const auto& [id, team] : metadata.get_teams()) {
      teams_[id] = assess_team(team, health_table, incomplete_teams.contains(id));
    }
    for (const TeamId id :
         select_current_evacuations(incomplete_teams, metadata, health_table, layout)) {
      teams_.at(id).is_evacuating = true;
    }
    for (const PlacedShard& shard : layout.shards) {
      if (shard.is_moving()) {
        count_move(shard, teams_.at(shard.placement.destination),
                   held_ranges.contains(shard.range));
      } else {
        teams_.at(shard.placement.owner).idle_shards.push_back(&shard);
      }
      teams_.at(shard.placement.owner).load += shard.load;
    }
    for (const TeamId id : find_waiting_teams(metadata, health_table))
      teams_.at(id).can_receive = false;
    if (const TeamId id = find_team_to_dissolve(metadata, health_table); id != kNoTeam) {
      dissolve_team(teams_.at(id));
    }
    std::map<TeamId, double> traffic_by_team;
    for (const auto& [id, team] : teams_) traffic_by_team[id] = team.load.traffic;
    budget.record_traffic(traffic_by_team, get_fair_traffic(), 2 * layout.shard_limit.weight,
                          health_table.get_update_time());
  }

  Changes plan() {
    for (auto& [id, team] : teams_) {
      if (team.is_evacuating && team.idle_shards.empty() && team.move_count == 0) {
        if (team.held_move_count == 0) {
          CIRRUS_PROBE("an evacuated team is removed");
          changes_.emplace_back(RemoveTeam{id});
        } else if (Changes transfer = plan_transfer_from(team); !transfer.empty()) {
          return transfer;
        }
      }
      if (team.is_evacuating || team.is_short_of_space) unload_team(team);
    }
    if (layout_.is_fully_measured) {
      balance(&Load::traffic, std::max(kTrafficTolerance * layout_.team_mean.traffic,
                                       2 * options_.min_busy_operations_per_second));
      if (!is_evacuation_running()) balance(&Load::weight, get_weight_tolerance());
      if (changes_.empty()) gather_tiny_shards();
    }
    return std::move(changes_);
  }

 private:
  static TeamLoad assess_team(const Team& team, const NodeHealthTable& health_table,
                              bool is_incomplete) {
    using enum MemberState;
    TeamLoad result{.id = team.id, .is_full = team.is_full, .is_short_of_space = team.is_full};
    result.live_count = health_table.count_members(team, {serving, copying, leaving});
    result.is_rebuilding = health_table.count_members(team, {copying}) > 0;
    result.copies = health_table.count_copies(team);
    result.can_receive = !is_incomplete && can_receive_shards(team, health_table) &&
                         health_table.are_all_survivors_alive(team);
    for (const TeamMember& member : team.members) {
      if (const NodeReport* report = health_table.find_live_node(member.node.id)) {
        result.has_suspect |= !health_table.is_healthy(member.node.id);
        const int64_t bytes =
            health_table.get_usable_bytes(*report) - NodeHealthTable::get_reserved_bytes(*report);
        result.usable_bytes = std::min(result.usable_bytes, static_cast<double>(bytes));
        const int64_t surplus_bytes = health_table.get_surplus_bytes(*report);
        const int64_t spare_bytes = surplus_bytes - health_table.get_release_bytes(*report);
        result.is_short_of_space |= (team.restrictions.empty() ? surplus_bytes : spare_bytes) < 0;
        result.spare_bytes = std::min(result.spare_bytes, static_cast<double>(spare_bytes));
      }
    }
    return result;
  }

  // A better spread is not worth full disks. The start needs more space than the rest, so that the
  // moves themselves do not reverse the decision.
  void dissolve_team(TeamLoad& team) {
    const bool has_started = team.move_count > 0 || team.idle_shards.empty();
    if (!has_started && !layout_.is_fully_measured) return;
    double needed_bytes = 0;
    for (const PlacedShard* shard : team.idle_shards) needed_bytes += shard->stored_bytes;
    double spare_bytes = 0;
    for (const auto& [id, other] : teams_) {
      if (id != team.id && other.can_receive) spare_bytes += std::max(other.spare_bytes, 0.0);
    }
    if (spare_bytes < needed_bytes * (has_started ? 1 : 1.5)) return;
    CIRRUS_PROBE("a team is evacuated, so that its members can spread another");
    team.is_evacuating = true;
    team.can_receive = false;
  }

  // Returns kNoTeam unless exactly one other team shares shards with `team`.
  TeamId find_only_partner(TeamId team) const {
    std::set<TeamId> partners;
    for (const PlacedShard& shard : layout_.shards) {
      if (shard.placement.owner == team) partners.insert(shard.placement.destination);
      if (shard.placement.destination == team) partners.insert(shard.placement.owner);
    }
    return partners.size() == 1 ? *partners.begin() : kNoTeam;
  }

  // The destination first takes over all reads, so that the source needs no live member.
  Changes plan_transfer_from(const TeamLoad& source) const {
    const Team* destination = metadata_.find_team(find_only_partner(source.id));
    if (destination == nullptr || !can_receive_shards(*destination, health_table_) ||
        !health_table_.are_all_survivors_alive(*destination) ||
        health_table_.count_sources(*destination) == 0 ||
        teams_.at(destination->id).copies.surviving_count >=
            health_table_.get_configuration().replica_count) {
      return {};
    }
    Changes transfer =
        plan_member_transfer(*metadata_.find_team(source.id), *destination, health_table_);
    if (transfer.empty()) return {};
    Changes swaps;
    for (const PlacedShard& shard : layout_.shards) {
      if (shard.placement.owner != source.id || swaps.size() == kMaxSwapsPerDelta) continue;
      swaps.emplace_back(AssignShard{shard.range, shard.placement.swap_teams()});
    }
    if (swaps.empty()) return transfer;
    renew_skipped_members(
        *destination, [&](const TeamMember& member) { return !health_table_.is_surviving(member); },
        swaps);
    return swaps;
  }

  bool is_evacuation_running() const {
    return std::ranges::any_of(teams_, [](const auto& entry) {
      return entry.second.is_evacuating && entry.second.move_count > 0;
    });
  }

  double get_fair_traffic() const {
    return layout_.team_mean.traffic * (1 + kTrafficTolerance / 2);
  }

  double get_weight_tolerance() const {
    return std::max(kWeightTolerance * layout_.team_mean.weight, layout_.shard_limit.weight);
  }

  void count_move(const PlacedShard& shard, TeamLoad& destination, bool is_held = false) {
    TeamLoad& source = teams_.at(shard.placement.owner);
    if (!shard.placement.is_swapped) {
      source.load -= shard.load;
      destination.load += shard.load;
    }
    if (is_held) {
      ++source.held_move_count;
      ++destination.held_move_count;
      return;
    }
    destination.usable_bytes -= shard.stored_bytes;
    destination.spare_bytes -= shard.stored_bytes;
    for (TeamLoad* team : {&source, &destination}) {
      ++team->move_count;
      team->moving_bytes += shard.stored_bytes;
      if (shard.load.traffic >= kTinyShardFraction * layout_.shard_limit.traffic)
        team->busy_moving_bytes += shard.stored_bytes;
    }
  }

  void start_move(const PlacedShard& shard, TeamLoad& destination) {
    std::erase(teams_.at(shard.placement.owner).idle_shards, &shard);
    count_move(shard, destination);
    transfer_destinations_.try_emplace(shard.placement.owner, destination.id);
    changes_.emplace_back(AssignShard{shard.range, {shard.placement.owner, destination.id}});
  }

  bool has_move_capacity(const TeamLoad& team) const {
    return team.move_count < options_.max_moves_per_team &&
           team.moving_bytes < static_cast<double>(options_.max_moving_bytes_per_team);
  }

  bool can_send(const TeamLoad& team) const {
    return has_move_capacity(team) && team.live_count > 0 && !team.idle_shards.empty();
  }

  // Only an evacuation adds load to a suspect.
  bool can_move(const TeamLoad& source, const TeamLoad& destination, double byte_count) const {
    const auto entry = transfer_destinations_.find(source.id);
    if (entry != transfer_destinations_.end() && entry->second != destination.id &&
        source.copies.needs_member_transfer_to(destination.copies)) {
      return false;
    }
    return destination.id != source.id && destination.can_receive &&
           (source.is_evacuating || !destination.has_suspect) && has_move_capacity(destination) &&
           (source.is_evacuating || source.is_full ? destination.usable_bytes
                                                   : destination.spare_bytes) >= byte_count &&
           source.copies.permits_move_to(destination.copies, source.is_evacuating);
  }

  TeamLoad* find_lightest_destination(const TeamLoad& source, double Load::* quantity,
                                      double byte_count) {
    TeamLoad* lightest = nullptr;
    for (auto& [id, team] : teams_) {
      if (!can_move(source, team, byte_count)) continue;
      if (lightest == nullptr || team.load.*quantity < lightest->load.*quantity) lightest = &team;
    }
    return lightest;
  }

  void unload_team(TeamLoad& source) {
    while (can_send(source)) {
      const PlacedShard& shard =
          **std::ranges::max_element(source.idle_shards, {}, &PlacedShard::stored_bytes);
      if (!source.is_evacuating && shard.stored_bytes == 0) return;
      TeamLoad* destination = find_lightest_destination(source, &Load::weight, shard.stored_bytes);
      if (destination == nullptr) return;
      if (source.is_evacuating && source.idle_shards.size() > options_.max_moves_per_team) {
        start_move(merge_with_neighbors(shard, source, *destination), *destination);
      } else {
        start_move(shard, *destination);
      }
    }
  }

  // A move takes seconds however small it is, so many small shards leave as few larger ones.
  // Removes the merged shards from `source.idle_shards`.
  PlacedShard merge_with_neighbors(const PlacedShard& shard, TeamLoad& source,
                                   const TeamLoad& destination) {
    const double max_bytes =
        std::min(destination.usable_bytes, static_cast<double>(options_.max_moving_bytes_per_team) /
                                               static_cast<double>(options_.max_moves_per_team));
    PlacedShard merged = shard;
    std::erase(source.idle_shards, &shard);
    for (size_t count = 1; count < kMaxShardsPerMove && shard.measurement != nullptr; ++count) {
      const auto neighbor = std::ranges::find_if(source.idle_shards, [&](const PlacedShard* each) {
        return (each->range.begin == merged.range.end || each->range.end == merged.range.begin) &&
               each->measurement != nullptr &&
               merged.stored_bytes + each->stored_bytes <= max_bytes;
      });
      if (neighbor == source.idle_shards.end()) break;
      CIRRUS_PROBE("adjacent shards are evacuated in one move");
      merged.add_neighbor(**neighbor);
      source.idle_shards.erase(neighbor);
    }
    return merged;
  }

  void balance(double Load::* quantity, double tolerance) {
    std::vector<TeamLoad*> sources;
    sources.reserve(teams_.size());
    for (auto& [id, team] : teams_) sources.push_back(&team);
    std::ranges::stable_sort(sources, std::greater<>(),
                             [quantity](const TeamLoad* team) { return team->load.*quantity; });
    // Traffic may change before a move ends, so it moves about one full shard of a team at a time.
    // For sizes, further shards are copied while one waits to become durable.
    const double max_moving_bytes =
        layout_.shard_limit.weight * (quantity == &Load::traffic ? 0.5 : 2.5);
    const auto moving_bytes =
        quantity == &Load::traffic ? &TeamLoad::busy_moving_bytes : &TeamLoad::moving_bytes;
    for (TeamLoad* source : sources) {
      if (quantity == &Load::weight && source->is_rebuilding) continue;
      while (source->load.*quantity > layout_.team_mean.*quantity && can_send(*source)) {
        TeamLoad* destination = find_lightest_destination(*source, quantity, 0);
        if (destination == nullptr ||
            std::max(source->*moving_bytes, destination->*moving_bytes) >= max_moving_bytes) {
          break;
        }
        if (source->load.*quantity - destination->load.*quantity <= tolerance) break;
        const PlacedShard* shard = choose_shard(*source, *destination, quantity);
        if (shard == nullptr) break;
        if (quantity == &Load::traffic) budget_.spend_bytes(source->id, shard->stored_bytes);
        start_move(*shard, *destination);
      }
    }
  }

  // The move of the whole shard would nearly reverse `gap`, and delay the split by its duration.
  bool should_split_first(const PlacedShard& shard, double gap) const {
    return shard.load.traffic > std::max(0.75 * gap, layout_.shard_limit.traffic) &&
           choose_boundary(shard.range, shard.measurement->traffic_split_key).has_value();
  }

  // Returns the shard that narrows the gap most; for traffic, most for each byte. A move for one
  // quantity must not open a gap in the other, or the two goals would undo each other.
  const PlacedShard* choose_shard(const TeamLoad& source, const TeamLoad& destination,
                                  double Load::* quantity) const {
    const bool is_for_traffic = quantity == &Load::traffic;
    const double max_weight = layout_.team_mean.weight + get_weight_tolerance();
    if (is_for_traffic && destination.load.weight > max_weight) return nullptr;
    const double gap = source.load.*quantity - destination.load.*quantity;
    const double traffic_headroom = std::max(get_fair_traffic() - destination.load.traffic,
                                             options_.min_busy_operations_per_second / 8);
    const PlacedShard* best = nullptr;
    const double min_gain = std::min(gap, layout_.shard_limit.*quantity) / 16;
    double best_score = 0;
    for (const PlacedShard* shard : source.idle_shards) {
      if (!is_for_traffic && shard->load.traffic > traffic_headroom) continue;
      if (is_for_traffic && shard->stored_bytes > budget_.get_available_bytes(source.id)) continue;
      if (is_for_traffic && should_split_first(*shard, gap)) continue;
      const double gain = std::min(shard->load.*quantity, gap - shard->load.*quantity);
      const double score = is_for_traffic ? gain / (1 + shard->load.weight) : gain;
      if (gain <= min_gain || score <= best_score) continue;
      if (!can_move(source, destination, shard->stored_bytes)) continue;
      best = shard;
      best_score = score;
    }
    return best;
  }

  void gather_tiny_shards() {
    for (size_t index = 1; index < layout_.shards.size(); ++index) {
      const PlacedShard& shard = layout_.shards[index];
      const PlacedShard& neighbor = layout_.shards[index - 1];
      const bool is_tiny = shard.load.weight < kTinyShardFraction * layout_.shard_limit.weight &&
                           shard.load.traffic < kTinyShardFraction * layout_.shard_limit.traffic;
      if (!is_tiny || shard.is_moving() || neighbor.is_moving()) continue;
      const TeamLoad& source = teams_.at(shard.placement.owner);
      TeamLoad& destination = teams_.at(neighbor.placement.owner);
      if (source.is_rebuilding) continue;
      if (can_send(source) && can_move(source, destination, shard.stored_bytes)) {
        CIRRUS_PROBE("a tiny shard moves to its neighbor's team");
        start_move(shard, destination);
        ++index;
      }
    }
  }

  const Metadata& metadata_;
  const NodeHealthTable& health_table_;
  const ShardLayout& layout_;
  const DistributorOptions& options_;
  MoveBudget& budget_;
  std::map<TeamId, TeamId> transfer_destinations_;
  std::map<TeamId, TeamLoad> teams_;
  Changes changes_;
};

}  // namespace

Changes plan_moves(const Metadata& metadata, const NodeHealthTable& health_table,
                   const ShardLayout& layout, const std::set<KeyRange>& held_ranges,
                   const DistributorOptions& options, MoveBudget& budget) {
  return MovePlanner(metadata, health_table, layout, held_ranges, options, budget).plan();
}

}  // namespace cirrus::distributor
