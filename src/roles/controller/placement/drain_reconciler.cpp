#include "roles/controller/placement/drain_reconciler.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "cluster/disaster_recovery/orphaned_data.h"
#include "cluster/status/stop_conditions.h"
#include "cluster/storage_opening.h"
#include "protocol/zone_label.h"
#include "roles/controller/state_changes.h"

namespace cirrus::controller {
namespace {

// Every view carries the locations, and the older ones are those of wiped nodes.
constexpr ptrdiff_t kMaxDrainedLocationCount = 1000;

// A node without a view cannot rule out lost commits, but a history without a branch does.
bool has_orphaned_data(const NodeReport& report, const History& history) {
  return report.quarantined_directory_count > 0 || report.has_unopened_data ||
         (report.may_hold_lost_commits && history.branch_version != 0) ||
         (report.storage && is_unused_copy(*report.storage, history));
}

// A node at the address of a dead one reports what is left in that data directory.
bool is_replaced(const NodeInfo& node, const NodeRegistry& registry) {
  return std::ranges::any_of(registry.get_records(), [&](const auto& entry) {
    return entry.first != node.id && entry.second.report.node.address == node.address &&
           registry.is_alive(entry.second);
  });
}

void add_holder(const NodeInfo& node, ClusterState& state) {
  std::vector<NodeInfo>& holders = state.unused_data_holders;
  if (std::ranges::count(holders, node.id, &NodeInfo::id) == 0) holders.push_back(node);
}

// Whether the node's last report to this controller names only versions that `history` has kept.
bool has_reported_kept_copy(NodeId node, const NodeRegistry& registry, const History& history) {
  const NodeRecord* record = registry.find_node(node);
  return record != nullptr && record->report.storage &&
         !has_lost_versions(*record->report.storage, history);
}

// These nodes may have joined a team in the lost history. Any other node outside the teams is
// unknown to the cluster, so no drain can name it.
void record_unseen_logs_and_coordinators(const NodeRegistry& registry, ClusterState& state) {
  std::vector<NodeInfo> nodes = state.coordinators;
  for (const Generation& generation : state.generations) {
    for (const LogGroup& group : generation.log_groups) {
      for (const RoleInstance& log : group.replicas) nodes.push_back(log.node);
    }
  }
  for (const NodeInfo& node : nodes) {
    const NodeRecord* record = registry.find_node(node.id);
    if (record == nullptr || is_opening_storage(record->report)) add_holder(node, state);
  }
}

std::vector<NodeId> list_unretired_nodes(const ClusterConfiguration& configuration) {
  std::vector<NodeId> nodes;
  for (const NodeId node : configuration.drained_nodes) {
    if (!std::ranges::binary_search(configuration.retired_nodes, node)) nodes.push_back(node);
  }
  return nodes;
}

// Returns an undrained node in the zone of `current`, or `current` if the registry has none.
// Prefers a live node, and then `current` itself, which avoids a write of the register.
NodeInfo select_representative(const NodeInfo& current, const NodeRegistry& registry,
                               const ClusterConfiguration& configuration) {
  const NodeInfo* selected = &current;
  std::optional<std::pair<bool, bool>> selected_rank;
  for (const auto& [id, record] : registry.get_records()) {
    const NodeInfo& node = record.report.node;
    if (!is_same_zone_label(node.zone, current.zone) || configuration.is_drained(id)) continue;
    const std::pair rank(registry.is_alive(record), id == current.id);
    if (selected_rank && rank <= *selected_rank) continue;
    selected = &node;
    selected_rank = rank;
  }
  return *selected;
}

// Whether `node`, or its replacement at the same address, runs with a different zone label.
bool has_changed_zone(const NodeInfo& node, const NodeRegistry& registry) {
  return std::ranges::any_of(registry.get_records(), [&](const auto& entry) {
    const NodeInfo& other = entry.second.report.node;
    return (other.id == node.id || other.address == node.address) &&
           registry.is_alive(entry.second) && !is_same_zone_label(other.zone, node.zone);
  });
}

}  // namespace

void record_orphaned_data(const NodeRegistry& registry, ClusterState& state) {
  std::vector<NodeInfo>& holders = state.unused_data_holders;
  std::erase_if(holders,
                [&](const NodeInfo& node) { return registry.has_complete_report(node.id); });
  for (const auto& [id, record] : registry.get_records()) {
    if (has_orphaned_data(record.report, state.history)) add_holder(record.report.node, state);
  }
  std::erase_if(holders, [&](const NodeInfo& node) { return is_replaced(node, registry); });
  std::ranges::sort(holders, {}, &NodeInfo::id);
}

void record_absent_teams(const Metadata& metadata, const NodeRegistry& registry,
                         ClusterState& state) {
  if (!metadata.is_salvage_pending(state.history)) return;
  const auto has_live_copy = [&](const TeamMember& member) {
    return member.is_ready && registry.has_complete_report(member.node.id);
  };
  for (const auto& [id, team] : metadata.get_teams()) {
    if (std::ranges::any_of(team.members, has_live_copy)) continue;
    for (const TeamMember& member : team.members) {
      if (member.is_ready) add_holder(member.node, state);
    }
  }
}

void record_unseen_members(const Metadata& metadata, Version position, const NodeRegistry& registry,
                           ClusterState& state) {
  // Such a recovery suspends all teams until the controller has read them.
  const std::optional<TeamSuspension>& suspension = state.team_suspension;
  if (!suspension || !suspension->includes_all_teams) return;
  record_unseen_logs_and_coordinators(registry, state);
  if (position < suspension->version) return;
  for (const auto& [id, team] : metadata.get_teams()) {
    for (const TeamMember& member : team.members) {
      const NodeId node = member.node.id;
      if (!registry.has_complete_report(node) &&
          !has_reported_kept_copy(node, registry, state.history)) {
        add_holder(member.node, state);
      }
    }
  }
}

void record_drained_nodes(const std::vector<ObservedNode>& nodes, ClusterState& state) {
  std::vector<NodeInfo>& locations = state.drained_node_locations;
  const std::vector<NodeId>& ids = state.configuration.drained_nodes;
  const HashSet<NodeId> drained_ids(ids.begin(), ids.end());
  std::erase_if(locations, [&](const NodeInfo& node) { return !drained_ids.contains(node.id); });
  for (const ObservedNode& observed : nodes) {
    const NodeInfo& node = observed.report.node;
    if (!drained_ids.contains(node.id)) continue;
    const auto location = std::ranges::find(locations, node.id, &NodeInfo::id);
    (location == locations.end() ? locations.emplace_back() : *location) = node;
  }
  if (std::ssize(locations) > kMaxDrainedLocationCount) {
    locations.erase(locations.begin(), locations.end() - kMaxDrainedLocationCount);
  }
}

void record_zones(const NodeRegistry& registry, ClusterState& state) {
  const ClusterConfiguration& configuration = state.configuration;
  std::vector<NodeInfo>& nodes = state.zone_representatives;
  for (const NodeInfo& node : nodes) {
    // The controller may know the node from this list only.
    if (configuration.is_drained(node.id) &&
        std::ranges::count(state.drained_node_locations, node.id, &NodeInfo::id) == 0) {
      state.drained_node_locations.push_back(node);
    }
  }
  // The entry of a drained zone stays, but counts as no spare zone. Without the entry, the zone
  // would be new on its return, and would replace a dead one.
  for (NodeInfo& node : nodes) node = select_representative(node, registry, configuration);
  const auto is_relabeled = [&](const NodeInfo& node) { return has_changed_zone(node, registry); };
  const auto is_drained = [&](const NodeInfo& node) { return configuration.is_drained(node.id); };
  const auto is_dead = [&](const NodeInfo& node) { return !registry.is_alive(node.id); };
  for (const auto& [id, record] : registry.get_records()) {
    const NodeInfo& node = record.report.node;
    if (!registry.is_alive(record) || configuration.is_drained(id)) continue;
    if (std::ranges::any_of(nodes, [&](const NodeInfo& other) {
          return is_same_zone_label(other.zone, node.zone);
        })) {
      continue;
    }
    // A new zone replaces one that an operator has removed. It replaces a dead one only in a
    // cluster without a spare zone, because its own drain would otherwise hide that spare.
    auto replaced = std::ranges::find_if(nodes, is_relabeled);
    if (replaced == nodes.end()) replaced = std::ranges::find_if(nodes, is_drained);
    if (replaced == nodes.end() && nodes.size() <= configuration.replica_count)
      replaced = std::ranges::find_if(nodes, is_dead);
    if (replaced != nodes.end()) {
      *replaced = node;
    } else if (nodes.size() < size_t{2} * configuration.replica_count) {
      nodes.push_back(node);
    }
  }
  std::erase_if(nodes, is_relabeled);
}

bool has_unfinished_drain(const ClusterConfiguration& configuration) {
  return !configuration.drain_targets.empty() || !list_unretired_nodes(configuration).empty();
}

void extend_drains(const ClusterStatus& status, ClusterConfiguration& configuration) {
  std::vector<NodeId> nodes;
  for (const NodeInfo& node : select_nodes(status, configuration.drain_targets)) {
    if (!configuration.is_drained(node.id)) nodes.push_back(node.id);
  }
  if (!nodes.empty()) mark_nodes_drained(nodes, configuration);
}

void finish_drains(const ClusterStatus& status, ClusterConfiguration& configuration) {
  std::vector<NodeId>& retired = configuration.retired_nodes;
  for (const NodeId node : list_unretired_nodes(configuration)) {
    if (find_drain_blockers(status, node).empty()) {
      retired.insert(std::ranges::lower_bound(retired, node), node);
    }
  }
  std::erase_if(configuration.drain_targets, [&](const DrainTarget& target) {
    return std::ranges::all_of(select_nodes(status, {target}), [&](const NodeInfo& node) {
      return configuration.is_retired(node.id);
    });
  });
}

}  // namespace cirrus::controller
