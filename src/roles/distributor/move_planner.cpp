#include "roles/distributor/move_planner.h"

#include <algorithm>

#include "base/probe.h"
#include "protocol/backup_messages.h"
#include "roles/distributor/evacuation_admission.h"
#include "roles/distributor/evacuation_choice.h"
#include "roles/distributor/shard_planner.h"
#include "roles/distributor/team_evacuation.h"
#include "roles/distributor/team_state.h"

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
        space_(project_disk_space(metadata, health_table)) {
    const std::set<TeamId> incomplete_teams = find_teams_to_evacuate(metadata, health_table);
    teams_ = assess_teams(metadata, health_table, layout, incomplete_teams);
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
    admit_evacuations(teams_, space_, find_transfer_destinations(metadata));
    choose_dissolution();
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
    spread_staging_shards();
    if (layout_.is_fully_measured) {
      balance(&Load::traffic, std::max(kTrafficTolerance * layout_.team_mean.traffic,
                                       2 * options_.min_busy_operations_per_second));
      if (!is_evacuation_running()) balance(&Load::weight, get_weight_tolerance());
      if (changes_.empty()) gather_tiny_shards();
    }
    return std::move(changes_);
  }

 private:
  // A better spread is not worth full disks. Each move lowers the room of the other teams by less
  // than it lowers the need, so a dissolution that has begun continues.
  void choose_dissolution() {
    const std::vector<Dissolution> dissolutions = find_dissolutions(metadata_, health_table_);
    if (dissolutions.empty()) return;
    TeamNodes receivers;
    for (const auto& [id, team] : teams_) {
      if (team.can_receive) receivers[id] = team.nodes;
    }
    for (const Dissolution& dissolution : dissolutions) {
      TeamLoad& donor = teams_.at(dissolution.donor);
      if (!donor.is_sending && !donor.idle_shards.empty() && !layout_.is_fully_measured) return;
      const bool does_fit =
          can_absorb_donor(receivers, dissolution, donor.count_idle_bytes(), space_);
      // The rows of a running move count twice once they have arrived, so its end may make room.
      if (!does_fit && !donor.is_sending) continue;
      donor.can_receive = false;
      // As spares with their old rows, its nodes would form the same team again.
      if (!does_fit || (donor.idle_shards.empty() && !dissolution.is_node_ready)) return;
      CIRRUS_PROBE("a team is evacuated, so that its members can spread another");
      donor.is_evacuating = true;
      donor.evacuation_purpose = TransferPurpose::improvement;
      teams_.at(dissolution.receiver).max_incoming_bytes = static_cast<int64_t>(
          static_cast<double>(dissolution.receiver_room) / kDissolutionRoomFactor);
      return;
    }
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
    if (!shard.placement.is_swapped) {
      const int64_t file_bytes = source.get_file_bytes(shard);
      space_.add_incoming_bytes(destination.nodes, file_bytes);
      destination.incoming_bytes += file_bytes;
      source.leaving_bytes += file_bytes;
      source.is_sending = true;
    }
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
    changes_.emplace_back(AssignShard{shard.range, {shard.placement.owner, destination.id}});
  }

  bool has_move_capacity(const TeamLoad& team) const {
    return team.move_count < options_.max_moves_per_team &&
           team.moving_bytes < static_cast<double>(options_.max_moving_bytes_per_team);
  }

  bool can_send(const TeamLoad& team) const {
    return has_move_capacity(team) && !team.nodes.empty() && !team.idle_shards.empty();
  }

  // An evacuation that does not fit moves only the shards that gain a copy, or keep all.
  bool is_move_useful(const TeamLoad& source, const TeamLoad& destination) const {
    if (source.copies.needs_member_transfer_to(destination.copies))
      return destination.id == source.transfer_destination;
    return !source.is_evacuating || source.evacuation_purpose.has_value() ||
           destination.copies.surviving_count >=
               std::min<size_t>(source.copies.surviving_count + 1,
                                health_table_.get_configuration().replica_count);
  }

  bool can_move(const TeamLoad& source, const TeamLoad& destination, int64_t file_bytes,
                TransferPurpose purpose = TransferPurpose::improvement) const {
    if (destination.id == source.transfer_destination) purpose = TransferPurpose::repair;
    return source.may_send_to(destination) && is_move_useful(source, destination) &&
           has_move_capacity(destination) &&
           destination.incoming_bytes + file_bytes <= destination.max_incoming_bytes &&
           space_.has_room(destination.nodes, file_bytes, purpose);
  }

  TeamLoad* find_lightest_destination(const TeamLoad& source, int64_t file_bytes,
                                      TransferPurpose purpose) {
    TeamLoad* lightest = nullptr;
    for (auto& [id, team] : teams_) {
      if (lightest != nullptr && team.load.weight >= lightest->load.weight) continue;
      if (can_move(source, team, file_bytes, purpose)) lightest = &team;
    }
    return lightest;
  }

  // A team that lacks space gives up only its deficit. Its shards use the margin of another team
  // only while that ends a full disk, or completes an evacuation.
  void unload_team(TeamLoad& source) {
    const auto has_deficit = [&](TransferPurpose purpose) {
      return !space_.has_room(source.nodes, -source.leaving_bytes, purpose);
    };
    std::ranges::stable_sort(source.idle_shards, std::greater<>(), [&](const PlacedShard* shard) {
      return source.get_file_bytes(*shard);
    });
    while (can_send(source) &&
           (source.is_evacuating || has_deficit(TransferPurpose::improvement))) {
      if (move_largest_shard(source, TransferPurpose::improvement)) continue;
      const bool may_use_margin = source.evacuation_purpose == TransferPurpose::repair ||
                                  (source.is_full && has_deficit(TransferPurpose::repair));
      if (!may_use_margin || !move_largest_shard(source, TransferPurpose::repair)) return;
    }
  }

  // Returns whether a shard fits on another team. Requires: the idle shards are sorted by size.
  bool move_largest_shard(TeamLoad& source, TransferPurpose purpose) {
    const auto find_destination = [&](const PlacedShard* shard) {
      return find_lightest_destination(source, source.get_file_bytes(*shard), purpose);
    };
    const bool is_admitted =
        source.evacuation_purpose.has_value() || source.transfer_destination != kNoTeam;
    const auto is_eligible = [&](const PlacedShard* shard) {
      return is_admitted || shard->file_bytes > 0 ||
             (source.is_evacuating && shard->measurement != nullptr);
    };
    const auto first_fitting = std::ranges::partition_point(
        source.idle_shards, [&](const PlacedShard* shard) { return !find_destination(shard); });
    const auto position = std::find_if(first_fitting, source.idle_shards.end(), is_eligible);
    if (position == source.idle_shards.end()) return false;
    const PlacedShard& shard = **position;
    TeamLoad& destination = *find_destination(&shard);
    if (source.is_evacuating && source.idle_shards.size() > options_.max_moves_per_team) {
      start_move(merge_with_neighbors(shard, source, destination, purpose), destination);
    } else {
      start_move(shard, destination);
    }
    return true;
  }

  // A move takes seconds however small it is, so many small shards leave as few larger ones.
  // Removes the merged shards from `source.idle_shards`.
  PlacedShard merge_with_neighbors(const PlacedShard& shard, TeamLoad& source,
                                   const TeamLoad& destination, TransferPurpose purpose) {
    const double max_bytes = static_cast<double>(options_.max_moving_bytes_per_team) /
                             static_cast<double>(options_.max_moves_per_team);
    PlacedShard merged = shard;
    std::erase(source.idle_shards, &shard);
    for (size_t count = 1; count < kMaxShardsPerMove && shard.measurement != nullptr; ++count) {
      const auto neighbor = std::ranges::find_if(source.idle_shards, [&](const PlacedShard* each) {
        return (each->range.begin == merged.range.end || each->range.end == merged.range.begin) &&
               each->measurement != nullptr &&
               merged.stored_bytes + each->stored_bytes <= max_bytes &&
               can_move(source, destination, merged.file_bytes + each->file_bytes, purpose);
      });
      if (neighbor == source.idle_shards.end()) break;
      CIRRUS_PROBE("adjacent shards are evacuated in one move");
      merged.add_neighbor(**neighbor);
      source.idle_shards.erase(neighbor);
    }
    return merged;
  }

  // Such a shard moves only in spread_staging_shards() or off an unloaded team, so that balancing
  // does not reverse those moves.
  bool awaits_restored_rows(const PlacedShard& shard) const {
    return shard.is_staging &&
           shard.stored_bytes < static_cast<double>(options_.min_split_bytes) / 2;
  }

  // Evens out the teams' counts of staging shards, so that a restore writes to many teams at once.
  void spread_staging_shards() {
    std::map<TeamId, size_t> counts;
    for (const PlacedShard& shard : layout_.shards) {
      if (shard.is_staging)
        ++counts[shard.is_moving() ? shard.placement.destination : shard.placement.owner];
    }
    // The source takes all writes until the moves end, so those of one split start together.
    const size_t max_move_count = options_.max_moves_per_team + StagingSplit::kMaxKeyCount;
    const double max_weight = layout_.team_mean.weight + get_weight_tolerance();
    for (const PlacedShard& shard : layout_.shards) {
      if (!awaits_restored_rows(shard) || !shard.is_measured_and_idle()) continue;
      const TeamLoad& source = teams_.at(shard.placement.owner);
      // An evacuation may have started the shard's move in this round.
      if (source.move_count >= max_move_count || source.nodes.empty() || source.is_rebuilding ||
          std::ranges::count(source.idle_shards, &shard) == 0) {
        continue;
      }
      const auto get_rank = [&](const TeamLoad& team) {
        return std::pair(counts[team.id], team.load.weight);
      };
      TeamLoad* destination = nullptr;
      for (auto& [id, team] : teams_) {
        if (counts[id] + 1 >= counts[source.id] || team.load.weight > max_weight ||
            (destination != nullptr && get_rank(team) >= get_rank(*destination))) {
          continue;
        }
        if (can_move(source, team, static_cast<int64_t>(layout_.shard_limit.weight)))
          destination = &team;
      }
      if (destination == nullptr) continue;
      CIRRUS_PROBE("an empty shard of a restore moves to another team");
      --counts[source.id];
      ++counts[destination->id];
      start_move(shard, *destination);
    }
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
        const PlacedShard* shard = nullptr;
        // The lightest team may have no room for any shard.
        for (TeamLoad* destination : list_lighter_teams(*source, quantity, tolerance)) {
          if (!can_move(*source, *destination, 0)) continue;
          if (std::max(source->*moving_bytes, destination->*moving_bytes) >= max_moving_bytes)
            break;
          shard = choose_shard(*source, *destination, quantity);
          if (shard == nullptr) continue;
          if (quantity == &Load::traffic) budget_.spend_bytes(source->id, shard->stored_bytes);
          start_move(*shard, *destination);
          break;
        }
        if (shard == nullptr) break;
      }
    }
  }

  // Returns the teams that are lighter by more than `tolerance`, the lightest first.
  std::vector<TeamLoad*> list_lighter_teams(const TeamLoad& source, double Load::* quantity,
                                            double tolerance) {
    std::vector<TeamLoad*> lighter_teams;
    for (auto& [id, team] : teams_) {
      if (source.load.*quantity - team.load.*quantity > tolerance) lighter_teams.push_back(&team);
    }
    std::ranges::stable_sort(lighter_teams, {},
                             [quantity](const TeamLoad* team) { return team->load.*quantity; });
    return lighter_teams;
  }

  // The mean weight of the teams whose disks let them reach it.
  double get_attainable_mean_weight() {
    if (attainable_mean_weight_.has_value()) return *attainable_mean_weight_;
    std::vector<double> capacities;
    for (const auto& [id, team] : teams_) {
      const int64_t room = space_.compute_room(team.nodes, TransferPurpose::improvement);
      capacities.push_back(team.load.weight + static_cast<double>(std::max<int64_t>(room, 0)));
    }
    std::ranges::sort(capacities, std::greater<>());
    double mean = layout_.team_mean.weight;
    for (; capacities.size() > 1 && capacities.back() < mean; capacities.pop_back())
      mean += (mean - capacities.back()) / static_cast<double>(capacities.size() - 1);
    return attainable_mean_weight_.emplace(mean);
  }

  // The move of the whole shard would nearly reverse `gap`, and delay the split by its duration.
  bool should_split_first(const PlacedShard& shard, double gap) const {
    return shard.load.traffic > std::max(0.75 * gap, layout_.shard_limit.traffic) &&
           choose_boundary(shard.range, shard.measurement->traffic_split_key).has_value();
  }

  // Returns the shard that narrows the gap most; for traffic, most for each byte. A move for one
  // quantity must not open a gap in the other, or the two goals would undo each other.
  const PlacedShard* choose_shard(const TeamLoad& source, const TeamLoad& destination,
                                  double Load::* quantity) {
    const bool is_for_traffic = quantity == &Load::traffic;
    if (is_for_traffic &&
        destination.load.weight > get_attainable_mean_weight() + get_weight_tolerance()) {
      return nullptr;
    }
    const double gap = source.load.*quantity - destination.load.*quantity;
    const double traffic_headroom = std::max(get_fair_traffic() - destination.load.traffic,
                                             options_.min_busy_operations_per_second / 8);
    const PlacedShard* best = nullptr;
    const double min_gain = std::min(gap, layout_.shard_limit.*quantity) / 16;
    double best_score = 0;
    for (const PlacedShard* shard : source.idle_shards) {
      if (awaits_restored_rows(*shard)) continue;
      if (!is_for_traffic && shard->load.traffic > traffic_headroom) continue;
      if (is_for_traffic && shard->stored_bytes > budget_.get_available_bytes(source.id)) continue;
      if (is_for_traffic && should_split_first(*shard, gap)) continue;
      const double gain = std::min(shard->load.*quantity, gap - shard->load.*quantity);
      const double score = is_for_traffic ? gain / (1 + shard->load.weight) : gain;
      if (gain <= min_gain || score <= best_score) continue;
      if (!can_move(source, destination, shard->file_bytes)) continue;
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
      if (!is_tiny || shard.is_staging || shard.is_moving() || neighbor.is_moving()) continue;
      const TeamLoad& source = teams_.at(shard.placement.owner);
      TeamLoad& destination = teams_.at(neighbor.placement.owner);
      if (source.is_rebuilding) continue;
      if (can_send(source) && can_move(source, destination, shard.file_bytes)) {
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
  DiskSpaceTable space_;  // With the running and the planned transfers.
  TeamLoads teams_;
  std::optional<double> attainable_mean_weight_;
  Changes changes_;
};

}  // namespace

Changes plan_moves(const Metadata& metadata, const NodeHealthTable& health_table,
                   const ShardLayout& layout, const std::set<KeyRange>& held_ranges,
                   const DistributorOptions& options, MoveBudget& budget) {
  return MovePlanner(metadata, health_table, layout, held_ranges, options, budget).plan();
}

}  // namespace cirrus::distributor
