#include "roles/distributor/retention_planner.h"

#include <algorithm>

#include "base/probe.h"
#include "protocol/zone_label.h"

namespace cirrus::distributor {
namespace {

// A shorter absence is not worth a delta.
constexpr Duration kMinStoredAbsence = 2s;

class RetentionPlanner {
 public:
  RetentionPlanner(const NodeHealthTable& health_table, bool is_log_space_low,
                   int64_t service_seconds)
      : health_table_(health_table),
        is_log_space_short_(is_log_space_low || health_table.is_log_shortage_near()),
        service_seconds_(service_seconds) {}

  Team plan_team(const Team& team) const {
    Team result = team;
    result.is_blocking_trim = false;
    for (TeamMember& member : result.members) {
      update_absence(member);
      const NodeId id = member.node.id;
      const NodeReport* report = health_table_.find_live_node(id);
      const bool has_restarted = report != nullptr && report->boot_id != member.boot_id;
      if (member.is_released() ? health_table_.is_healthy(id) && !is_trailing(team, member)
                               : has_restarted) {
        if (member.is_released()) CIRRUS_PROBE("a released storage node returns");
        member.retention_version = 0;
        member.boot_id = report->boot_id;
      } else if (member.is_released()) {
        continue;
      } else if (is_trailing(team, member) && !health_table_.has_copy(team.id, member)) {
        // A recoverable copy counts toward the tolerated losses until its hold timeout.
        CIRRUS_PROBE("a trailing storage node is released for log space");
        member.retention_version = TeamMember::kReleased;
      } else if (has_hold_expired(member) && has_majority_of_copies(team)) {
        CIRRUS_PROBE("a storage node exceeds trim_hold_timeout");
        member.retention_version = TeamMember::kReleased;
      } else {
        result.is_blocking_trim |= is_log_space_short_ && has_hold_expired(member);
      }
    }
    return result;
  }

 private:
  void update_absence(TeamMember& member) const {
    const Duration duration = health_table_.get_unhealthy_duration(member.node.id);
    if (health_table_.is_healthy(member.node.id)) {
      member.absence_start_seconds.reset();
    } else if (!member.absence_start_seconds.has_value() && duration >= kMinStoredAbsence) {
      // The rounding must not shorten the timeout.
      member.absence_start_seconds = service_seconds_ + 1 - duration / 1s;
    }
  }

  bool has_hold_expired(const TeamMember& member) const {
    const NodeId id = member.node.id;
    const std::chrono::seconds stored_duration(
        service_seconds_ - member.absence_start_seconds.value_or(service_seconds_));
    const Duration timeout = health_table_.get_trim_hold_timeout(id, is_log_space_short_);
    return health_table_.get_unhealthy_duration(id) >= timeout ||
           stored_duration >= std::chrono::ceil<std::chrono::seconds>(timeout);
  }

  // Whether the logs are short of space, and a majority has persisted versions that the running
  // member has yet to apply. A member that has just joined or returned first gets a read window.
  bool is_trailing(const Team& team, const TeamMember& member) const {
    const NodeReport* report = health_table_.find_live_node(member.node.id);
    if (!is_log_space_short_ || report == nullptr) return false;
    Version position = member.is_released() ? 0 : member.retention_version;
    if (const StorageProgress& progress = *report->storage; progress.team == team.id)
      position = std::max({position, progress.applied_version, progress.retained_version});
    return has_majority_of_copies(team, position + 1);
  }

  // Trimming invalidates the copies of released members, so a majority must remain, even if the
  // logs then fill their disks.
  bool has_majority_of_copies(const Team& team, Version min_durable_version = 0) const {
    ZoneViewSet zones;
    for (const TeamMember& member : team.members) {
      const NodeId id = member.node.id;
      if (member.is_ready && health_table_.is_healthy(id) &&
          health_table_.has_copy(team.id, member) &&
          health_table_.find_live_node(id)->storage->durable_version >= min_durable_version) {
        zones.insert(member.node.zone);
      }
    }
    return zones.size() > health_table_.get_configuration().replica_count / 2;
  }

  const NodeHealthTable& health_table_;
  bool is_log_space_short_;
  int64_t service_seconds_;
};

}  // namespace

Changes plan_retention_changes(const Metadata& metadata, const NodeHealthTable& health_table,
                               bool is_log_space_low, int64_t service_seconds) {
  const RetentionPlanner planner(health_table, is_log_space_low, service_seconds);
  Changes changes;
  for (const auto& [id, team] : metadata.get_teams()) {
    Team planned_team = planner.plan_team(team);
    if (planned_team != team) changes.emplace_back(PutTeam{std::move(planned_team)});
  }
  return changes;
}

}  // namespace cirrus::distributor
