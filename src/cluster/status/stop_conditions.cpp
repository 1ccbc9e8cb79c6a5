#include "cluster/status/stop_conditions.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "cluster/status/cluster_health.h"
#include "cluster/storage_opening.h"
#include "protocol/zone_label.h"

namespace cirrus {
namespace {

// A drain waits this long for the report of a node that is down, or whose disk hangs.
constexpr Duration kInspectionTimeout = 10s;

// Returns an empty string if the disk of `node` holds no data, as far as anyone can know.
std::string describe_remaining_data(const ClusterStatus& status, NodeId node) {
  const ObservedNode* observed = status.find_node(node);
  const bool is_data_holder =
      std::ranges::count(status.view->state.unused_data_holders, node, &NodeInfo::id) > 0;
  if (observed != nullptr && observed->is_alive) {
    const NodeReport& report = observed->report;
    if (report.quarantined_directory_count > 0) {
      return fmt::format(
          "quarantined data, which may be a last copy (move or delete {}/quarantine-*)",
          escape_bytes(report.data_directory));
    }
    if (report.has_unopened_data) {
      return fmt::format(
          "files in {}/{{logs,storage}} of a role that it does not run, which may be a last copy "
          "(restart it with that role)",
          escape_bytes(report.data_directory));
    }
    if (report.storage && report.storage->is_stranded) return "a stranded copy";
    if (!report.may_hold_data) return {};
    if (!can_inspect_disk(status, node)) {
      return is_data_holder ? "a hung disk with a copy that may hold lost commits (restart the "
                              "node, with an empty directory if its disk is lost)"
                            : "";
    }
    return fmt::format("files in {}/{{logs,storage}} that it has yet to delete",
                       escape_bytes(report.data_directory));
  }
  if (is_data_holder) {
    return "down with quarantined or stranded data, with files of a role that it did not run, or "
           "since a recovery that may have lost commits (start it, with an empty directory if its "
           "disk is lost)";
  }
  const bool has_registered = observed != nullptr && observed->report.boot_id != 0;
  const Duration silence = has_registered
                               ? observed->silence
                               : status.controller->time.value_or(ControllerTime()).elapsed;
  return silence < kInspectionTimeout ? "down, but may be restarting" : "";
}

// Disk formats 1 and 2 have no lineage, and record only a forced recovery as an operator's command.
bool has_abandoned_history(const History& history) {
  const std::vector<Incarnation>& incarnations = history.lineage.incarnations;
  return history.forced_timeline.start_version != 0 ||
         (!incarnations.empty() && incarnations.back().cause != IncarnationCause::creation);
}

Status check_full_replication(const ClusterStatus& status) {
  if (status.controller && status.view && status.is_available && status.is_fully_replicated) {
    return {};
  }
  return make_error(ErrorCode::operation_failed, "the cluster is not fully replicated: {}",
                    fmt::join(status.problems, "; "));
}

// Whether each team with a member in `target` has all its other copies.
bool lacks_only_copies_in(const ClusterStatus& status, const DrainTarget& target) {
  return std::ranges::all_of(status.controller->teams, [&](const TeamStatus& team) {
    size_t inside_count = 0;
    size_t outside_count = 0;
    for (const TeamMember& member : team.team.members) {
      const ObservedNode* node = status.find_node(member.node.id);
      if (target.contains(node == nullptr ? member.node : node->report.node)) {
        ++inside_count;
      } else if (node != nullptr && node->is_alive && !node->is_suspect && member.is_ready &&
                 has_recoverable_copy(team.team.id, member, node->report)) {
        ++outside_count;
      }
    }
    const size_t replica_count = status.view->state.configuration.replica_count;
    return inside_count == 0 || inside_count + outside_count >= replica_count;
  });
}

}  // namespace

std::string describe_target(const DrainTarget& target, std::string_view address_kind) {
  if (!target.zone.empty()) return fmt::format("zone '{}'", escape_bytes(target.zone));
  if (!target.availability_zone.empty()) {
    return fmt::format("availability zone '{}'", escape_bytes(target.availability_zone));
  }
  return fmt::format("{} '{}'", address_kind, escape_bytes(target.address));
}

bool contains_node(const std::vector<DrainTarget>& targets, const NodeInfo& node) {
  return std::ranges::any_of(targets,
                             [&](const DrainTarget& target) { return target.contains(node); });
}

std::vector<NodeInfo> select_nodes(const ClusterStatus& status,
                                   const std::vector<DrainTarget>& targets) {
  std::vector<NodeInfo> nodes;
  for (const ObservedNode& observed : status.nodes) {
    if (contains_node(targets, observed.report.node)) nodes.push_back(observed.report.node);
  }
  if (!status.view) return nodes;
  for (const NodeInfo& node : status.view->state.unused_data_holders) {
    if (contains_node(targets, node) && status.find_node(node.id) == nullptr) nodes.push_back(node);
  }
  return nodes;
}

std::vector<NodeInfo> select_nodes_to_drain(const ClusterStatus& status,
                                            const std::vector<DrainTarget>& targets) {
  std::vector<NodeInfo> nodes = select_nodes(status, targets);
  if (!status.view || has_abandoned_history(status.view->state.history)) return nodes;
  std::vector<DrainTarget> empty_targets = targets;
  std::erase_if(empty_targets,
                [&](const DrainTarget& target) { return !select_nodes(status, {target}).empty(); });
  for (const NodeInfo& node : select_nodes_to_undrain(status, empty_targets)) {
    // The location is outdated if the node has moved, or another one has its address.
    const bool is_outdated = status.find_node(node.id) != nullptr ||
                             !select_nodes(status, {{.address = node.address.to_string()}}).empty();
    if (!is_outdated && status.view->state.configuration.is_drained(node.id)) nodes.push_back(node);
  }
  return nodes;
}

std::vector<NodeInfo> select_nodes_to_undrain(const ClusterStatus& status,
                                              const std::vector<DrainTarget>& targets) {
  std::vector<NodeInfo> nodes = select_nodes(status, targets);
  if (!status.view) return nodes;
  for (const NodeInfo& node : status.view->state.drained_node_locations) {
    if (contains_node(targets, node) && std::ranges::count(nodes, node.id, &NodeInfo::id) == 0) {
      nodes.push_back(node);
    }
  }
  return nodes;
}

bool can_inspect_disk(const ClusterStatus& status, NodeId node) {
  const ObservedNode* observed = status.find_node(node);
  return observed != nullptr && observed->is_alive &&
         observed->report.disk_stall < kInspectionTimeout;
}

std::vector<std::string> find_drain_blockers(const ClusterStatus& status, NodeId node) {
  // The read version shows that the view is current, and the position that the teams are.
  if (!status.controller || !status.view || !status.is_available || status.is_recovering() ||
      status.controller->metadata_position < status.view->get_generation().start_version) {
    return {"the cluster is unavailable"};
  }
  if (!status.view->state.configuration.is_drained(node)) return {"not marked as drained"};

  std::set<std::string> blockers;
  for (const RoleAssignment& assignment : list_role_assignments(*status.view)) {
    if (assignment.node.id != node) continue;
    blockers.emplace(assignment.is_current ? get_role_name(assignment.kind)
                                           : "log of an earlier generation");
  }
  for (const TeamStatus& team : status.controller->teams) {
    if (team.team.find_member(node) == nullptr) continue;
    blockers.insert(fmt::format("member of team {} ({} shards)", team.team.id, team.shard_count));
  }
  if (!blockers.empty()) return {blockers.begin(), blockers.end()};
  std::string remaining_data = describe_remaining_data(status, node);
  if (remaining_data.empty()) return {};
  return {std::move(remaining_data)};
}

Status check_targets_are_known(const History& history, const std::vector<DrainTarget>& targets,
                               const std::vector<NodeInfo>& nodes) {
  // A node that joined in a lost history has left no record on the disks that remain.
  if (!has_abandoned_history(history)) return {};
  for (const DrainTarget& target : targets) {
    std::vector<std::string> addresses;
    for (const NodeInfo& node : nodes) {
      if (target.contains(node)) addresses.push_back(node.address.to_string());
    }
    if (std::ranges::count(addresses, target.address) > 0) continue;
    return make_error(
        ErrorCode::operation_failed,
        "{} must not be wiped as a whole: a restore or a forced command may have lost "
        "commits, and a node that joined before it may be down with their "
        "last copy and unknown to the cluster; run `cirruskv drain` with the HOST:PORT of every "
        "data directory there, of which the cluster knows {}",
        describe_target(target, "host"), fmt::join(addresses, " "));
  }
  return {};
}

Status check_zone_may_stop(const ClusterStatus& status, const Maintenance& current,
                           const Maintenance& requested) {
  const DrainTarget target = get_target(requested);
  const bool has_version = status.controller && status.view;
  if (has_version && current.end_version > status.get_committed_version()) {
    if (is_same_zone_label(current.zone, requested.zone) &&
        is_same_zone_label(current.availability_zone, requested.availability_zone)) {
      return {};
    }
    return make_error(ErrorCode::invalid_argument,
                      "{} is in maintenance; end that first with --end",
                      describe_target(get_target(current)));
  }
  CIRRUS_RETURN_IF_ERROR(check_full_replication(status));
  const auto is_in_target = [&](const ObservedNode& node) {
    return target.contains(node.report.node);
  };
  if (std::ranges::none_of(status.nodes, is_in_target)) {
    return make_error(ErrorCode::invalid_argument,
                      "no node has the {}; `cirruskv status` lists the nodes",
                      describe_target(target));
  }
  if (target.zone.empty() &&
      status.fault_tolerance.value_or(FaultTolerance()).availability_zone_count == 0) {
    return make_error(ErrorCode::operation_failed,
                      "the cluster does not tolerate the loss of an availability zone; add "
                      "machines, or maintain {} one --zone at a time",
                      describe_target(target));
  }
  return {};
}

Status check_node_may_stop(const ClusterStatus& status, const NodeInfo& node) {
  if (status.get_maintenance_seconds() > 0) {
    const DrainTarget target = get_target(status.view->state.configuration.maintenance);
    // The other nodes of the maintenance may be down already.
    const bool are_others_up = std::ranges::all_of(status.nodes, [&](const ObservedNode& other) {
      return (other.is_alive && !is_opening_storage(other.report)) ||
             target.contains(other.report.node) ||
             status.view->state.configuration.is_retired(other.report.node.id);
    });
    if (!target.contains(node)) {
      return make_error(ErrorCode::operation_failed, "{} is in maintenance",
                        describe_target(target));
    }
    if (are_others_up && status.is_available && lacks_only_copies_in(status, target)) return {};
  }
  CIRRUS_RETURN_IF_ERROR(check_full_replication(status));
  // With too few zones, commits pause for each restart. A node that is down may prevent that.
  if (status.fault_tolerance.value_or(FaultTolerance()).zone_count > 0) return {};
  for (const ObservedNode& other : status.nodes) {
    const NodeInfo& info = other.report.node;
    if (other.is_alive || status.view->state.configuration.is_drained(info.id)) continue;
    return make_error(ErrorCode::operation_failed,
                      "the cluster tolerates the loss of no further zone while node {} is down",
                      info.address.to_string());
  }
  return {};
}

}  // namespace cirrus
