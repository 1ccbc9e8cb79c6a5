#include "roles/distributor/disaster_recovery/salvage_planner.h"

#include <algorithm>

#include "cluster/disaster_recovery/salvage_tenants.h"

namespace cirrus::distributor {
namespace {

using enum CopyDescription::State;

// Whether the copy owns and fetches exactly what the metadata assigns to its team.
bool has_assigned_ranges(const Metadata& metadata, const CopyDescription& copy) {
  RangeMap<Shard> shards(kAbsoluteKeyEnd);
  for (const HeldRange& held : copy.ranges) {
    if (held.dropped_version != 0) continue;
    shards.assign(held.range, held.is_owned ? Shard{copy.team} : Shard{kNoTeam, copy.team});
  }
  for (const auto held : shards) {
    for (const auto assigned : metadata.get_shards().find_intersecting(held.begin, held.end)) {
      // A swap sends no control to the former owner, whose copy keeps `is_owned`.
      const Shard& shard = assigned.value;
      if (shard.is_swapped && shard.destination == copy.team && held.value.owner == copy.team) {
        continue;
      }
      for (const auto field : {&Shard::owner, &Shard::destination}) {
        if ((held.value.*field == copy.team) != (shard.*field == copy.team)) return false;
      }
    }
  }
  return true;
}

template <typename Value>
bool has_value_in_range(const RangeMap<Value>& map, const KeyRange& range, auto predicate) {
  for (const auto entry : map.find_intersecting(range.begin, range.end)) {
    if (predicate(entry.value)) return true;
  }
  return false;
}

class SalvagePlanner {
 public:
  SalvagePlanner(const SalvageSources& sources, const std::set<TeamId>& blocked_teams,
                 TeamId next_team_id)
      : sources_(sources),
        metadata_(sources.get_metadata()),
        inventory_(sources.get_inventory()),
        next_team_id_(next_team_id),
        deferred_nodes_(sources.find_nodes_of_teams(blocked_teams)),
        abandoned_teams_(find_teams_to_abandon(sources, blocked_teams)) {}

  std::optional<Changes> plan() {
    const RangeMap<RangeSource> sources = sources_.find_sources(false);
    for (const auto shard : metadata_.get_shards()) {
      const bool is_owner_lost = shard.value.owner == kNoTeam && !sources_.are_logs_current();
      if (is_owner_lost || abandoned_teams_.contains(shard.value.owner)) {
        reassign_shard(shard.get_range(), shard.value, sources);
      } else if (abandoned_teams_.contains(shard.value.destination)) {
        salvage_.shards.push_back({shard.get_range(), {shard.value.owner}});
      }
    }
    const TeamId lost_range_owner = lost_ranges_.empty() ? kNoTeam : choose_team_for_lost_ranges();
    if (lost_range_owner == kNoTeam && !lost_ranges_.empty()) return std::nullopt;
    remove_seeds_from_teams();
    for (const auto& [node, team] : seeded_teams_) add_seed_controls(node, team);
    correct_tenants(lost_range_owner);
    list_abandoned_teams();
    create_lost_ranges(lost_range_owner);
    changes_.emplace_back(std::move(salvage_));
    restart_announcements(lost_range_owner);
    return std::move(changes_);
  }

 private:
  using enum TeamControl::Kind;

  // Whether the team lacks tenants, and receives no range that would need them.
  bool stays_unannounced(TeamId id, TeamId lost_range_owner) const {
    return id != lost_range_owner && metadata_.find_team(id)->unannounced_name.has_value();
  }

  // A Salvage marks every team as announced.
  void restart_announcements(TeamId lost_range_owner) {
    for (auto [id, team] : metadata_.get_teams()) {
      if (abandoned_teams_.contains(id) || !stays_unannounced(id, lost_range_owner)) continue;
      remove_seeds(team);
      team.unannounced_name = Bytes();
      changes_.emplace_back(PutTeam{std::move(team)});
    }
  }

  void correct_tenants(TeamId lost_range_owner) {
    std::map<TeamId, NodeId> holders;
    for (const auto& [node, team] : seeded_teams_) holders[team] = node;
    for (const auto& [node, copy] : inventory_) {
      const TeamId team = copy.description.team;
      if (copy.description.state == following && !stays_unannounced(team, lost_range_owner))
        holders[team] = node;
    }
    const std::vector<TenantId> tenants = list_sorted_tenant_ids(metadata_);
    for (const auto& [team, node] : holders) {
      add_tenant_corrections(tenants, team, inventory_.at(node).description.tenants,
                             salvage_.controls);
    }
  }

  // The copies of an abandoned team are quarantined, so those of a lost shard map count too.
  void list_abandoned_teams() {
    for (const auto& [node, copy] : inventory_) {
      if (copy.description.state == stranded && metadata_.get_teams().empty()) {
        abandoned_teams_.insert(copy.description.team);
      }
    }
    // The metadata has a replacement version only if it lists an abandoned team. Without that
    // version, nodes that are absent now would delete their copies.
    if (sources_.is_shard_map_lost()) abandoned_teams_.insert(kFirstTeamId);
    salvage_.abandoned_teams.assign(abandoned_teams_.begin(), abandoned_teams_.end());
  }

  void reassign_shard(const KeyRange& range, const Shard& shard,
                      const RangeMap<RangeSource>& sources) {
    if (shard.destination != kNoTeam && !abandoned_teams_.contains(shard.destination)) {
      salvage_.controls.push_back({shard.destination, {drop_range, range}});
    }
    for (const auto source : sources.find_intersecting(range.begin, range.end)) {
      const KeyRange part = source.get_range().intersect(range);
      if (source.value.node == 0) {
        lost_ranges_.push_back(part);
      } else {
        salvage_.shards.push_back({part, {seed_team(source.value.node)}});
        used_sources_.assign(part, source.value);
      }
    }
  }

  // A node without a copy starts an empty team.
  TeamId seed_team(NodeId node) {
    const auto [entry, is_new] = seeded_teams_.emplace(node, next_team_id_);
    if (is_new) {
      const InventoriedCopy& copy = inventory_.at(node);
      Team team{.id = next_team_id_++,
                .members = {copy.holder},
                .unannounced_name = Bytes(),
                .seed_copy_id = copy.former_copy_id};
      if (copy.description.state == stranded) {
        team.seed_version = copy.description.point.version;
        team.seed_row_version = sources_.get_row_version(copy.description);
        team.seed_fork_tenant_number = sources_.find_fork_tenant_number(copy.description);
      }
      changes_.emplace_back(PutTeam{std::move(team)});
    }
    return entry->second;
  }

  // Returns whether `team` has changed.
  bool remove_seeds(Team& team) const {
    const auto is_seed = [&](const TeamMember& m) { return seeded_teams_.contains(m.node.id); };
    return std::erase_if(team.members, is_seed) > 0;
  }

  void remove_seeds_from_teams() {
    for (auto [id, team] : metadata_.get_teams()) {
      if (!abandoned_teams_.contains(id) && remove_seeds(team)) {
        changes_.emplace_back(PutTeam{std::move(team)});
      }
    }
  }

  void add_seed_controls(NodeId node, TeamId team) {
    for (const HeldRange& held : inventory_.at(node).description.ranges) {
      for (const auto source : used_sources_.find_intersecting(held.range.begin, held.range.end)) {
        const TeamControl::Kind kind = source.value.node == node ? restore_range : drop_range;
        salvage_.controls.push_back({team, {kind, source.get_range().intersect(held.range)}});
      }
    }
  }

  TeamId choose_team_for_lost_ranges() {
    if (!seeded_teams_.empty()) return seeded_teams_.begin()->second;
    for (const CopyDescription::State state : {following, absent, stranded}) {
      for (const auto& [node, copy] : inventory_) {
        if (copy.description.state != state || deferred_nodes_.contains(node)) continue;
        if (state == following) return copy.description.team;
        if (state == stranded || !copy.is_drained) return seed_team(node);
      }
    }
    return kNoTeam;
  }

  void create_lost_ranges(TeamId team) {
    for (const KeyRange& range : lost_ranges_) {
      salvage_.shards.push_back({range, {team}});
      salvage_.controls.push_back({team, {create_range, range}});
    }
  }

  const SalvageSources& sources_;
  const Metadata& metadata_;
  const CopyInventory& inventory_;
  TeamId next_team_id_;
  std::set<NodeId> deferred_nodes_;
  std::set<TeamId> abandoned_teams_;
  std::map<NodeId, TeamId> seeded_teams_;
  RangeMap<RangeSource> used_sources_{kAbsoluteKeyEnd};
  std::vector<KeyRange> lost_ranges_;
  Salvage salvage_{.has_tenant_controls = true};
  Changes changes_;
};

}  // namespace

std::set<TeamId> find_teams_to_abandon(const SalvageSources& sources,
                                       const std::set<TeamId>& blocked_teams) {
  const CopyInventory& inventory = sources.get_inventory();
  std::set<TeamId> teams;
  for (const auto& [id, team] : sources.get_metadata().get_teams()) {
    if (!blocked_teams.contains(id)) teams.insert(id);
  }
  for (const auto& [node, copy] : inventory) {
    const CopyDescription& description = copy.description;
    if (description.state == following || description.state == changing) {
      teams.erase(description.team);
    }
  }
  return teams;
}

std::set<NodeId> find_copies_to_strand(const SalvageSources& sources,
                                       const std::set<TeamId>& blocked_teams) {
  const Metadata& metadata = sources.get_metadata();
  const std::set<TeamId> abandoned_teams = find_teams_to_abandon(sources, blocked_teams);
  const auto is_abandoned = [&](const Shard& s) { return abandoned_teams.contains(s.owner); };
  std::set<NodeId> nodes;
  for (const auto& [node, inventoried] : sources.get_inventory()) {
    const CopyDescription& copy = inventoried.description;
    if (copy.state != following || blocked_teams.contains(copy.team)) continue;
    const bool is_newest = sources.is_newest(sources.get_row_version(copy));
    const auto needs_salvage = [&](const HeldRange& held) {
      if (held.is_owned && (!held.is_complete || !is_newest)) return true;
      return held.is_complete &&
             has_value_in_range(metadata.get_shards(), held.range, is_abandoned);
    };
    const Team* team = metadata.find_team_of_node(node);
    if (team == nullptr || team->id != copy.team || !has_assigned_ranges(metadata, copy) ||
        std::ranges::any_of(copy.ranges, needs_salvage)) {
      nodes.insert(node);
    }
  }
  return nodes;
}

std::optional<Changes> plan_salvage(const SalvageSources& sources,
                                    const std::set<TeamId>& blocked_teams, TeamId next_team_id) {
  return SalvagePlanner(sources, blocked_teams, next_team_id).plan();
}

}  // namespace cirrus::distributor
