#include "roles/controller/coordinator_plan.h"

#include <algorithm>
#include <tuple>

namespace cirrus::controller {
namespace {

const NodeRecord* find_new_coordinator(const std::vector<NodeInfo>& members,
                                       const ClusterConfiguration& configuration,
                                       const NodeRegistry& registry) {
  // Recovery syncs the coordinators' disks, so it prefers disks that are otherwise idle.
  const auto get_rank = [&](const NodeRecord& record) {
    const NodeCapabilities& capabilities = record.report.capabilities;
    return std::tuple(registry.get_penalty(record), capabilities.storage, capabilities.log);
  };
  const NodeRecord* best = nullptr;
  for (const auto& [id, record] : registry.get_records()) {
    const NodeInfo& node = record.report.node;
    const bool is_excluded = std::ranges::any_of(members, [&](const NodeInfo& member) {
      return member.zone == node.zone || member.id == node.id || member.address == node.address;
    });
    if (is_excluded || !registry.is_alive(record) || registry.is_suspect(record)) continue;
    if (configuration.is_drained(id) || record.report.is_stopping) continue;
    if (best == nullptr || get_rank(record) < get_rank(*best)) best = &record;
  }
  return best;
}

}  // namespace

std::vector<NodeInfo> plan_coordinators(const ClusterState& state, const NodeRegistry& registry,
                                        Duration replacement_timeout) {
  const ClusterConfiguration& configuration = state.configuration;
  std::vector<NodeInfo> members;
  std::vector<NodeInfo> unsound_members;
  for (NodeInfo member : state.coordinators) {
    member.address = registry.resolve_address(member);
    const bool is_sound = !configuration.is_drained(member.id) &&
                          registry.get_unhealthy_duration(member.id) < replacement_timeout;
    (is_sound ? members : unsound_members).push_back(std::move(member));
  }

  const size_t current_count = state.coordinators.size();
  while (members.size() < std::max<size_t>(2 * configuration.replica_count - 1, current_count)) {
    const NodeRecord* record = find_new_coordinator(members, configuration, registry);
    if (record == nullptr) break;
    members.push_back(record->report.node);
  }

  // Drained members that are alive can still vote, so they come first.
  std::ranges::sort(unsound_members, {}, [&](const NodeInfo& member) {
    return std::pair(!registry.is_alive(member.id), member.id);
  });
  for (const NodeInfo& member : unsound_members) {
    if (members.size() >= std::min<size_t>(configuration.replica_count, current_count)) break;
    if (std::ranges::find(members, member.address, &NodeInfo::address) == members.end()) {
      members.push_back(member);
    }
  }
  return std::ranges::is_permutation(members, state.coordinators) ? state.coordinators : members;
}

}  // namespace cirrus::controller
