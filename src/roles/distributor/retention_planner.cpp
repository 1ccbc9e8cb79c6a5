#include "roles/distributor/retention_planner.h"

#include <set>

#include "base/probe.h"
#include "protocol/zone_label.h"

namespace cirrus::distributor {
namespace {

// Trimming invalidates the copies of released members, so a majority must remain, even if the
// logs then fill their disks.
bool has_majority_of_copies(const Team& team, const NodeHealthTable& health_table) {
  ZoneViewSet zones;
  for (const TeamMember& member : team.members) {
    if (member.is_ready && health_table.is_healthy(member.node.id) &&
        health_table.has_copy(team.id, member)) {
      zones.insert(member.node.zone);
    }
  }
  return zones.size() > health_table.get_configuration().replica_count / 2;
}

// Returns nothing if `member` needs no change.
std::optional<TeamMember> plan_member_change(const Team& team, const TeamMember& member,
                                             const NodeHealthTable& health_table,
                                             bool is_log_space_low) {
  const NodeId id = member.node.id;
  const NodeReport* report = health_table.find_live_node(id);
  const bool has_restarted = report != nullptr && report->boot_id != member.boot_id;
  std::optional<TeamMember> changed_member;
  if (member.is_released() ? health_table.is_healthy(id) : has_restarted) {
    if (member.is_released()) CIRRUS_PROBE("a released storage node returns");
    changed_member = member;
    changed_member->retention_version = 0;
    changed_member->boot_id = report->boot_id;
  } else if (!member.is_released() &&
             health_table.get_unhealthy_duration(id) >=
                 health_table.get_trim_hold_timeout(id, is_log_space_low) &&
             has_majority_of_copies(team, health_table)) {
    CIRRUS_PROBE("a storage node exceeds trim_hold_timeout");
    changed_member = member;
    changed_member->retention_version = TeamMember::kReleased;
  }
  return changed_member;
}

}  // namespace

Changes plan_retention_changes(const Metadata& metadata, const NodeHealthTable& health_table,
                               bool is_log_space_low) {
  Changes changes;
  for (const auto& [id, team] : metadata.get_teams()) {
    std::optional<Team> changed_team;
    for (size_t index = 0; index < team.members.size(); ++index) {
      auto member = plan_member_change(team, team.members[index], health_table, is_log_space_low);
      if (!member) continue;
      if (!changed_team) changed_team = team;
      changed_team->members[index] = *std::move(member);
    }
    if (changed_team) changes.emplace_back(PutTeam{*std::move(changed_team)});
  }
  return changes;
}

}  // namespace cirrus::distributor
