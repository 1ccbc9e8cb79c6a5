#include "roles/distributor/node_health_table.h"

#include <algorithm>
#include <utility>

#include "cluster/storage_opening.h"
#include "protocol/zone_label.h"
#include "runtime/disk_space.h"

namespace cirrus::distributor {
namespace {

constexpr Duration kFullDiskHysteresisDuration = 5min;
constexpr Duration kMaxTimeSinceStall = 1h;

}  // namespace

void NodeHealthTable::update(const std::vector<NodeStatus>& nodes,
                             const ClusterConfiguration& configuration, Instant now) {
  now_ = now;
  configuration_ = configuration;
  if (!first_update_time_.has_value()) first_update_time_ = now;
  live_addresses_.clear();
  disk_space_ = {};
  have_logs_room_ = true;
  for (auto& [id, entry] : nodes_) {
    entry.status.is_alive = false;
    entry.status.storage_stall = StorageStall::none;
  }
  for (const NodeStatus& status : nodes) {
    const auto [position, is_new] =
        nodes_.try_emplace(status.report.node.id, Entry{{}, now - status.unhealthy_duration});
    Entry& entry = position->second;
    const bool is_opening = is_opening_storage(status.report);
    if (is_new || (is_opening_storage(entry.status.report) && !is_opening))
      last_registration_time_ = now;
    entry.status = status;
    if (status.storage_stall != StorageStall::none) entry.last_stall_time = now;
    if (status.is_suspect) entry.last_suspect_time = now;
    if (!status.is_alive) continue;
    // The node is not yet live as a member, and must not supersede itself.
    if (!is_opening) live_addresses_.insert(status.report.node.address);
    if (is_healthy(status.report.node.id)) entry.last_healthy_time = now;
    const StorageProgress progress = status.report.storage.value_or(StorageProgress());
    committed_version_ = std::max(committed_version_, progress.committed_version);
    disk_space_.add_node(status.report);
    have_logs_room_ &=
        std::cmp_less_equal(disk_space_.get_working_space(status.report.node.id).log_bytes,
                            status.report.disk_space.available_bytes);
  }
  for (auto& [id, entry] : nodes_) {
    if (entry.status.is_alive && disk_space_.get_growth_bytes(id) < 0) {
      entry.hysteresis_end_time = now + kFullDiskHysteresisDuration;
    }
  }
}

bool NodeHealthTable::is_healthy(NodeId id) const {
  return find_live_node(id) != nullptr && !nodes_.at(id).status.is_suspect;
}

Duration NodeHealthTable::get_unhealthy_duration(NodeId id) const {
  const auto entry = nodes_.find(id);
  return now_ - (entry == nodes_.end() ? first_update_time_.value_or(now_)
                                       : entry->second.last_healthy_time);
}

StorageStall NodeHealthTable::get_stall(NodeId id) const {
  const auto entry = nodes_.find(id);
  return entry == nodes_.end() ? StorageStall::none : entry->second.status.storage_stall;
}

Duration NodeHealthTable::get_time_since_stall(NodeId id) const {
  return now_ - std::max(nodes_.at(id).last_stall_time, now_ - kMaxTimeSinceStall);
}

bool NodeHealthTable::is_log_shortage_near() const {
  // An open log pauses growth at half of this factor, with the same limit; see SpaceGauge.
  constexpr int64_t kLogSizeFactor = 6;
  constexpr int64_t kMaxCountedLogBytes = 512 * kMebibyte;
  return std::ranges::any_of(nodes_, [&](const auto& entry) {
    const NodeStatus& status = entry.second.status;
    if (!status.is_alive) return false;
    const NodeReport& report = status.report;
    const DiskSpaceTable::WorkingSpace& space = disk_space_.get_working_space(report.node.id);
    const int64_t log_bytes = space.log_bytes;
    const int64_t reserved_bytes = get_reserved_bytes(report);
    if (space.has_open_log) {
      return std::cmp_less(
          report.disk_space.available_bytes,
          reserved_bytes + kLogSizeFactor * std::min(log_bytes, kMaxCountedLogBytes));
    }
    // Closed logs do not grow, and matter only if their size decides the verdict.
    return report.storage.has_value() && is_disk_full(report, /*was_full=*/true) &&
           log_bytes > reserved_bytes / 16 && get_usable_bytes(report) + log_bytes >= 0;
  });
}

// A suspect may be unable to read the logs, and only a trim then makes it copy a teammate.
Duration NodeHealthTable::get_trim_hold_timeout(NodeId id, bool is_log_space_low) const {
  // A member that only fails to fetch keeps flushing, so its release would free no log space.
  if (find_live_node(id) != nullptr && get_stall(id) == StorageStall::fetch) return Duration::max();
  if (is_log_space_low) return options_.low_space_trim_hold_timeout;
  // It is not to return, and the deletion of each former copy of its shards would wait for it.
  if (find_live_node(id) == nullptr && configuration_.is_drained(id))
    return std::min(options_.failure_timeout, options_.trim_hold_timeout);
  return have_logs_room_ && find_live_node(id) == nullptr ? options_.reboot_trim_hold_timeout
                                                          : options_.trim_hold_timeout;
}

bool NodeHealthTable::has_copy(TeamId team, const TeamMember& member) const {
  const auto entry = nodes_.find(member.node.id);
  return entry != nodes_.end() && has_recoverable_copy(team, member, entry->second.status.report);
}

bool NodeHealthTable::has_timed_out(const NodeInfo& node) const {
  return get_unhealthy_duration(node.id) > options_.failure_timeout;
}

bool NodeHealthTable::is_in_maintenance(const NodeInfo& node) const {
  const Maintenance& maintenance = configuration_.maintenance;
  const auto is_target = [](const std::string& label, const std::string& target) {
    return !target.empty() && is_same_zone_label(label, target);
  };
  return committed_version_ < maintenance.end_version &&
         (is_target(node.zone, maintenance.zone) ||
          is_target(node.availability_zone, maintenance.availability_zone));
}

// Such a member does not survive, so no move and no repair of another member waits for it.
bool NodeHealthTable::is_awaited(TeamId team, const TeamMember& member) const {
  const NodeInfo& node = member.node;
  if (!member.is_ready || !has_timed_out(node) || is_superseded(node) ||
      configuration_.is_drained(node.id)) {
    return false;
  }
  if (is_in_maintenance(node)) return true;
  return get_member_state(team, member) == MemberState::lost && !node.availability_zone.empty() &&
         std::ranges::any_of(awaited_availability_zones_, [&](const std::string& name) {
           return is_same_zone_label(name, node.availability_zone);
         });
}

bool NodeHealthTable::is_superseded(const NodeInfo& node) const {
  return find_live_node(node.id) == nullptr && live_addresses_.contains(node.address);
}

MemberState NodeHealthTable::get_member_state(TeamId team, const TeamMember& member) const {
  const bool needs_replacement = has_timed_out(member.node) || is_superseded(member.node) ||
                                 configuration_.is_drained(member.node.id);
  if (find_live_node(member.node.id) == nullptr) {
    return needs_replacement ? MemberState::lost : MemberState::down;
  }
  if (needs_replacement) return MemberState::leaving;
  return has_copy(team, member) ? MemberState::serving : MemberState::copying;
}

size_t NodeHealthTable::count_members(const Team& team,
                                      std::initializer_list<MemberState> states) const {
  return std::ranges::count_if(team.members, [&](const TeamMember& member) {
    return std::ranges::count(states, get_member_state(team.id, member)) > 0;
  });
}

// A drain starts the replacement of a member, but says nothing about its disk.
bool NodeHealthTable::is_surviving(const TeamMember& member) const {
  if (!has_timed_out(member.node)) return !is_superseded(member.node);
  return find_live_node(member.node.id) != nullptr && !member.is_released();
}

bool NodeHealthTable::are_all_survivors_alive(const Team& team) const {
  return std::ranges::all_of(team.members, [&](const TeamMember& member) {
    return !is_surviving(member) || find_live_node(member.node.id) != nullptr;
  });
}

CopyCounts NodeHealthTable::count_copies(const Team& team) const {
  const size_t replica_count = configuration_.replica_count;
  const auto count_zones = [&](const auto& is_counted_while_absent) {
    ZoneViewSet zones;
    for (const TeamMember& member : team.members) {
      const bool may_return_with_copy = member.is_ready && !member.is_released() &&
                                        !is_superseded(member.node) &&
                                        is_counted_while_absent(member.node.id);
      if (is_surviving(member) || may_return_with_copy) zones.insert(member.node.zone);
    }
    return std::min(zones.size(), replica_count);
  };
  // A team without a majority releases no member, so a drain must end the wait for one that has
  // timed out.
  const auto delays_repair = [&](NodeId id) {
    return !configuration_.is_drained(id) &&
           get_unhealthy_duration(id) < options_.reboot_trim_hold_timeout;
  };
  // Held moves must not fill the logs.
  const auto delays_switch = [&](NodeId id) {
    return delays_repair(id) && get_unhealthy_duration(id) < get_trim_hold_timeout(id, false);
  };
  const size_t surviving_count = count_zones([](NodeId) { return false; });
  const size_t awaited_count = count_zones(delays_switch);
  const size_t min_count = std::min(count_zones(delays_repair), (replica_count + 1) / 2);
  return {.surviving_count = surviving_count,
          .recoverable_count = count_zones([](NodeId) { return true; }),
          .awaited_count = awaited_count,
          .min_repair_count = std::max(surviving_count, min_count)};
}

size_t NodeHealthTable::count_sources(const Team& team) const {
  return std::ranges::count_if(team.members, [&](const TeamMember& member) {
    const NodeReport* report = find_live_node(member.node.id);
    return report != nullptr && has_complete_copy(team.id, *report);
  });
}

const NodeReport* NodeHealthTable::find_live_node(NodeId id) const {
  const auto entry = nodes_.find(id);
  if (entry == nodes_.end()) return nullptr;
  const NodeStatus& status = entry->second.status;
  return status.is_alive && status.report.storage.has_value() ? &status.report : nullptr;
}

std::vector<const NodeReport*> NodeHealthTable::list_live_nodes() const {
  std::vector<const NodeReport*> reports;
  for (const auto& [id, entry] : nodes_) {
    if (const NodeReport* report = find_live_node(id)) reports.push_back(report);
  }
  return reports;
}

std::vector<const NodeReport*> NodeHealthTable::get_spares(const Metadata& metadata) const {
  std::set<NodeId> members;
  for (const auto& [id, team] : metadata.get_teams()) {
    for (const TeamMember& member : team.members) members.insert(member.node.id);
  }
  std::vector<const NodeReport*> spares;
  for (const auto& [id, entry] : nodes_) {
    if (is_healthy(id) && !members.contains(id) && !configuration_.is_drained(id)) {
      spares.push_back(&entry.status.report);
    }
  }
  return spares;
}

int64_t NodeHealthTable::get_reserved_bytes(const NodeReport& report) {
  return static_cast<int64_t>(compute_disk_reserve(report.disk_space.total_bytes));
}

int64_t NodeHealthTable::get_usable_bytes(const NodeReport& report) const {
  return disk_space_.get_usable_bytes(report.node.id);
}

// The end of running compactions returns their space, which must not end the condition.
bool NodeHealthTable::is_disk_full(const NodeReport& report, bool was_full) const {
  const NodeId id = report.node.id;
  if (!was_full) return disk_space_.get_growth_bytes(id) < 0;
  const bool is_recent = now_ < nodes_.at(id).hysteresis_end_time;
  const int64_t compaction_bytes =
      is_recent ? disk_space_.get_working_space(id).total_compaction_bytes : 0;
  return disk_space_.get_growth_bytes(id) < get_reserved_bytes(report) / 2 + compaction_bytes;
}

int64_t NodeHealthTable::get_margin_bytes(const NodeReport& report) {
  return static_cast<int64_t>(compute_disk_margin(report.disk_space.total_bytes));
}

int64_t NodeHealthTable::get_surplus_bytes(const NodeReport& report) const {
  return disk_space_.get_surplus_bytes(report.node.id);
}

int64_t NodeHealthTable::get_release_bytes(const NodeReport& report) const {
  return disk_space_.get_release_bytes(report.node.id);
}

}  // namespace cirrus::distributor
