#include "simulator/checks/spread_check.h"

#include <set>

namespace cirrus::simulator {
namespace {

Status check_members(const ClusterSnapshot& snapshot, std::string_view subject,
                     const std::set<NodeId>& members, const auto& is_free) {
  std::map<std::string, size_t> counts;
  std::set<std::string> used_zones;
  for (const auto& [id, report] : snapshot.reports) {
    if (!members.contains(id)) continue;
    used_zones.insert(report.node.zone);
    if (!report.node.availability_zone.empty()) ++counts[report.node.availability_zone];
  }
  for (const auto& [id, report] : snapshot.reports) {
    const std::string& name = report.node.availability_zone;
    if (name.empty() || used_zones.contains(report.node.zone) || !is_free(report) ||
        snapshot.view->state.configuration.is_drained(id)) {
      continue;
    }
    const size_t own_count = counts[name];
    for (const auto& [other_name, count] : counts) {
      if (count < own_count + 2) continue;
      return make_error(ErrorCode::unavailable,
                        "{}: {} members in {} and {} in {}, where {} is free", subject, count,
                        other_name, own_count, name, report.node.address.host);
    }
  }
  return {};
}

}  // namespace

Status check_spread(const ClusterSnapshot& snapshot) {
  std::set<NodeId> members;
  for (const NodeInfo& node : snapshot.view->state.coordinators) members.insert(node.id);
  CIRRUS_RETURN_IF_ERROR(
      check_members(snapshot, "the coordinators", members, [](const NodeReport&) { return true; }));
  for (const LogGroup& group : snapshot.view->get_generation().log_groups) {
    members.clear();
    for (const RoleInstance& log : group.replicas) members.insert(log.node.id);
    CIRRUS_RETURN_IF_ERROR(
        check_members(snapshot, "a log group", members,
                      [](const NodeReport& report) { return report.capabilities.log; }));
  }
  const auto is_spare = [&](const NodeReport& report) {
    return report.storage && snapshot.metadata->find_team_of_node(report.node.id) == nullptr;
  };
  for (const auto& [id, team] : snapshot.metadata->get_teams()) {
    members.clear();
    for (const TeamMember& member : team.members) members.insert(member.node.id);
    CIRRUS_RETURN_IF_ERROR(check_members(snapshot, fmt::format("team {}", id), members, is_spare));
  }
  return {};
}

}  // namespace cirrus::simulator
