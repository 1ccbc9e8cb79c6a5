#include "roles/distributor/retention_planner.h"

#include <set>

#include "base/probe.h"

namespace cirrus::distributor {
namespace {

// Trimming invalidates the copies of released members, so a majority must remain, even if the
// logs then fill their disks.
bool has_majority_of_copies(const Team& team, const NodeCensus& census) {
  std::set<std::string_view> zones;
  for (const TeamMember& member : team.members) {
    if (member.is_ready && census.is_healthy(member.node.id) && census.has_copy(team.id, member)) {
      zones.insert(member.node.zone);
    }
  }
  return zones.size() > census.get_configuration().replica_count / 2;
}

// Returns whether `team` has changed.
bool update_retention(Team& team, const NodeCensus& census, Duration hold_timeout) {
  const bool can_release = has_majority_of_copies(team, census);
  bool has_changed = false;
  for (TeamMember& member : team.members) {
    const NodeId id = member.node.id;
    const NodeReport* report = census.find_live_node(id);
    const bool has_restarted = report != nullptr && report->boot_id != member.boot_id;
    if (member.is_released() ? census.is_healthy(id) : has_restarted) {
      if (member.is_released()) CIRRUS_PROBE("a released storage node returns");
      member.retention_version = 0;
      member.boot_id = report->boot_id;
      has_changed = true;
    } else if (can_release && !member.is_released() &&
               census.get_unhealthy_duration(id) >= hold_timeout) {
      CIRRUS_PROBE("a storage node exceeds trim_hold_timeout");
      member.retention_version = TeamMember::kReleased;
      has_changed = true;
    }
  }
  return has_changed;
}

}  // namespace

std::vector<MetadataChange> plan_retention_changes(const Metadata& metadata,
                                                   const NodeCensus& census,
                                                   Duration hold_timeout) {
  std::vector<MetadataChange> changes;
  for (auto [id, team] : metadata.get_teams()) {
    if (update_retention(team, census, hold_timeout))
      changes.emplace_back(PutTeam{std::move(team)});
  }
  return changes;
}

}  // namespace cirrus::distributor
