#include "roles/controller/failure_detection/fault_detector.h"

#include <algorithm>

#include "base/probe.h"
#include "roles/controller/failure_detection/link_check.h"

namespace cirrus::controller {

FaultDetector::FaultDetector(const NodeRegistry& registry, const ClusterView& first_view,
                             std::map<NodeId, BootId> boot_ids, Duration commit_stall_timeout)
    : registry_(registry),
      log_groups_(first_view.get_generation().log_groups),
      roles_(list_roles(log_groups_, first_view.transaction_roles)),
      boot_ids_(std::move(boot_ids)),
      first_view_id_(first_view.id),
      commit_stall_timeout_(commit_stall_timeout),
      start_version_(first_view.get_generation().start_version),
      committed_version_(start_version_),
      last_progress_time_(registry.get_clock()) {}

void FaultDetector::record_committed_version(Version version) {
  committed_version_ = version;
  last_progress_time_ = registry_.get_clock();
}

void FaultDetector::discount_disk_wait() {
  const auto is_hung = [&](const RoleInstance& log) {
    return registry_.has_hung_disk(log.node.id);
  };
  const auto is_awaiting_space = [&](const RoleInstance& log) {
    const NodeRecord* record = registry_.find_node(log.node.id);
    const RoleHealth* health = record == nullptr ? nullptr : record->find_role(log.service);
    return health != nullptr && health->is_awaiting_space;
  };
  for (const LogGroup& group : log_groups_) {
    if (std::ranges::all_of(group.replicas, is_hung) ||
        std::ranges::any_of(group.replicas, is_awaiting_space)) {
      last_progress_time_ = registry_.get_clock();
    }
  }
}

std::optional<Fault> FaultDetector::find_fault() const {
  // A lost node makes the roles on other nodes fail too, so it is the better explanation.
  for (const PlacedRole& role : roles_) {
    if (std::optional<Fault> fault = find_node_fault(role)) return fault;
  }
  for (const PlacedRole& role : roles_) {
    if (std::optional<Fault> fault = find_role_fault(role)) return fault;
  }
  const Duration stall = get_stall_duration();
  if (stall < commit_stall_timeout_) return std::nullopt;
  CIRRUS_PROBE("commits stall while every node sends heartbeats");
  return Fault{.reason = fmt::format("nothing was committed for {:.1f} s", to_seconds(stall)),
               .blamed_nodes = find_suspects(),
               .is_cause_certain = false};
}

std::optional<Fault> FaultDetector::find_node_fault(const PlacedRole& role) const {
  const NodeId node = role.instance.node.id;
  const NodeRecord* record = registry_.find_node(node);
  const auto make_fault = [&](std::string_view symptom) {
    return Fault{fmt::format("{} {}", describe_role(role), symptom), {node}};
  };
  if (record == nullptr || record->session == 0) return make_fault("disconnected");
  if (!registry_.is_alive(*record)) return make_fault("is silent");
  if (record->report.boot_id != boot_ids_.at(node)) return make_fault("restarted");
  return std::nullopt;
}

std::optional<Fault> FaultDetector::find_role_fault(const PlacedRole& role) const {
  const NodeRecord& record = *registry_.find_node(role.instance.node.id);
  const RoleHealth* health = record.find_role(role.instance.service);
  // A report from before the first view may also predate the recruitment.
  const bool is_missing = health == nullptr && record.report.view_id >= first_view_id_;
  if (!is_missing && (health == nullptr || !health->failure)) return std::nullopt;
  return Fault{.reason = is_missing
                             ? describe_role(role) + " ended"
                             : describe_role(role) + " failed: " + health->failure->to_string(),
               .blamed_nodes = find_suspects(),
               .is_cause_certain = false};
}

std::set<NodeId> FaultDetector::find_suspects() const {
  std::set<NodeId> blamed_nodes;
  BrokenLinks accusations;
  for (const PlacedRole& role : roles_) {
    const NodeId node = role.instance.node.id;
    const NodeRecord& record = *registry_.find_node(node);
    if (role.kind == RoleKind::log && registry_.has_hung_disk(node)) blamed_nodes.insert(node);
    const RoleHealth* health = record.find_role(role.instance.service);
    if (health == nullptr) continue;
    for (const NodeId id : health->suspected_nodes) {
      const NodeRecord* suspect = registry_.find_node(id);
      if (suspect != nullptr) accusations.emplace(role.instance.node, suspect->report.node);
    }
  }
  return blamed_nodes.empty() ? assign_blame(accusations, false) : blamed_nodes;
}

}  // namespace cirrus::controller
