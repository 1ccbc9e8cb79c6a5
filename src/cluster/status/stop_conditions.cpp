#include "cluster/status/stop_conditions.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "cluster/status/cluster_health.h"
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

// The problems of an outage advise commands that give up data, which no stop is a reason for.
std::string describe_stop_obstacles(const ClusterStatus& status) {
  if (status.is_recovering()) return "it is recovering; wait, or see `cirruskv status`";
  return fmt::to_string(fmt::join(status.problems, "; "));
}

Status check_full_replication(const ClusterStatus& status) {
  if (status.controller && status.view && status.is_available && status.is_fully_replicated) {
    return {};
  }
  return make_error(ErrorCode::operation_failed, "the cluster is not fully replicated: {}",
                    describe_stop_obstacles(status));
}

bool is_maintenance_active(const ClusterStatus& status, const Maintenance& maintenance) {
  return status.controller && status.view &&
         maintenance.end_version > status.get_committed_version();
}

// A node without an availability zone may be in any.
bool may_stop_with(const DrainTarget& target, const NodeInfo& node) {
  return target.contains(node) ||
         (!target.availability_zone.empty() && node.availability_zone.empty());
}

// Whether all missing votes, logs and copies are those of nodes in `target`.
bool lacks_only_members_in(const ClusterStatus& status, const DrainTarget& target) {
  return std::ranges::all_of(status.requirements, [&](const ServiceRequirement& requirement) {
    ZoneSet zones = list_zones(requirement.usable_nodes);
    for (const NodeInfo& member : requirement.unusable_members) {
      if (target.contains(member)) zones.insert(member.zone);
    }
    return zones.size() >= requirement.full_zone_count;
  });
}

// Returns the undrained nodes that only the register knows.
std::vector<NodeInfo> list_forgotten_nodes(const ClusterStatus& status) {
  std::vector<NodeInfo> nodes = status.view->state.zone_representatives;
  std::erase_if(nodes, [&](const NodeInfo& node) {
    return status.find_node(node.id) != nullptr ||
           status.view->state.configuration.is_drained(node.id);
  });
  return nodes;
}

// A zone that is down counts unless it is drained, because its return would prevent the pause.
bool has_spare_zone(const ClusterStatus& status) {
  const ClusterConfiguration& configuration = status.view->state.configuration;
  ZoneSet zones = list_zones(list_forgotten_nodes(status));
  for (const ObservedNode& node : status.nodes) {
    const NodeId id = node.report.node.id;
    if (node.is_alive ? !configuration.is_retired(id) : !configuration.is_drained(id))
      zones.insert(node.report.node.zone);
  }
  return zones.size() > configuration.replica_count;
}

// Returns a requirement that fails without the drained nodes, and that `node` helps to meet. The
// zone of a maintenance may stop at any time.
const ServiceRequirement* find_dependent_requirement(const ClusterStatus& status, NodeId node) {
  const ClusterConfiguration& configuration = status.view->state.configuration;
  const bool has_maintenance = status.get_maintenance_seconds() > 0;
  const auto is_in_maintenance = [&](const NodeInfo& other) {
    return has_maintenance && may_stop_with(get_target(configuration.maintenance), other);
  };
  const auto is_stopped = [&](const NodeInfo& other) {
    return is_in_maintenance(other) || configuration.is_drained(other.id);
  };
  for (const ServiceRequirement& requirement : status.requirements) {
    const auto usable_node = std::ranges::find(requirement.usable_nodes, node, &NodeInfo::id);
    if (usable_node == requirement.usable_nodes.end() || is_in_maintenance(*usable_node)) continue;
    if (is_requirement_met(requirement, is_in_maintenance) &&
        !is_requirement_met(requirement, is_stopped)) {
      return &requirement;
    }
  }
  return nullptr;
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
  for (const NodeInfo& node : list_forgotten_nodes(status)) {
    if (contains_node(targets, node) && std::ranges::count(nodes, node.id, &NodeInfo::id) == 0)
      nodes.push_back(node);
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
  if (const ServiceRequirement* requirement = find_dependent_requirement(status, node)) {
    return {"needed as " + requirement->subject};
  }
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

Result<StopApproval> check_service_without(const ClusterStatus& status, const DrainTarget& target) {
  if (!status.controller || !status.view || !status.is_available) {
    return make_error(ErrorCode::operation_failed, "the cluster is unavailable: {}",
                      describe_stop_obstacles(status));
  }
  const auto is_stopped = [&](const NodeInfo& node) { return may_stop_with(target, node); };
  for (const ServiceRequirement& requirement : status.requirements) {
    if (is_requirement_met(requirement, is_stopped)) continue;
    if (!target.zone.empty() && !has_spare_zone(status) && lacks_only_members_in(status, target)) {
      return StopApproval{.pauses_transactions = true};
    }
    std::string advice = "repair or add machines";
    for (const NodeInfo& node : list_forgotten_nodes(status)) {
      advice +=
          fmt::format("; {} is down, so drain it if it will not return", node.address.to_string());
    }
    return make_error(ErrorCode::operation_failed,
                      "the cluster does not tolerate the loss of {}: {} other zones have {}, and "
                      "transactions need {}; {}",
                      describe_target(target), count_remaining_zones(requirement, is_stopped),
                      requirement.subject, requirement.required_zone_count, advice);
  }
  return StopApproval();
}

bool is_maintenance_extended(const ClusterStatus& status, const Maintenance& current,
                             const Maintenance& requested) {
  return is_maintenance_active(status, current) &&
         is_same_zone_label(current.zone, requested.zone) &&
         is_same_zone_label(current.availability_zone, requested.availability_zone);
}

Status check_zone_may_stop(const ClusterStatus& status, const Maintenance& current,
                           const Maintenance& requested) {
  const DrainTarget target = get_target(requested);
  if (!is_maintenance_extended(status, current, requested)) {
    if (is_maintenance_active(status, current)) {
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
    if (target.zone.empty() && status.fault_tolerance->availability_zone_count == 0) {
      return make_error(ErrorCode::operation_failed,
                        "the cluster does not tolerate the loss of an availability zone; add "
                        "machines, or maintain {} one --zone at a time",
                        describe_target(target));
    }
  }
  return check_service_without(status, target).to_status();
}

Result<StopApproval> check_node_may_stop(const ClusterStatus& status, const NodeInfo& node) {
  if (status.get_maintenance_seconds() > 0) {
    const DrainTarget target = get_target(status.view->state.configuration.maintenance);
    if (!target.contains(node)) {
      return make_error(ErrorCode::operation_failed, "{} is in maintenance",
                        describe_target(target));
    }
    // The other nodes of the maintenance may be down already, or stop next.
    if (lacks_only_members_in(status, target)) return check_service_without(status, target);
  }
  CIRRUS_RETURN_IF_ERROR(check_full_replication(status));
  return check_service_without(status, {.zone = node.zone});
}

}  // namespace cirrus
