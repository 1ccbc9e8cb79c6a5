#include "roles/controller/failure_detection/progress_monitor.h"

#include <algorithm>
#include <utility>

#include "base/backoff.h"
#include "cluster/storage_opening.h"

namespace cirrus::controller {
namespace {

constexpr uint32_t kRestartLoopCount = 3;

Duration convert_to_duration(Version version_count) {
  // The versions that a forced recovery skips could overflow a Duration.
  constexpr Version kMaxVersionCount = 24h / 1s * kVersionsPerSecond;
  return Duration(1s) / kVersionsPerSecond *
         std::clamp<Version>(version_count, 0, kMaxVersionCount);
}

}  // namespace

void ProgressMonitor::record_report(const NodeReport& report, Duration now, Duration interval) {
  // A slow opening must not reset the count of a restart loop.
  if (is_opening_storage(report)) return;
  if (!report.storage.has_value()) return remove_node(report.node.id);
  const StorageProgress& storage = *report.storage;
  MemberProgress& member =
      members_.try_emplace(report.node.id, MemberProgress{.boot_id = report.boot_id}).first->second;
  if (storage.team != kNoTeam) member.team = storage.team;
  update_team_version(teams_[member.team], storage, now);
  count_restarts(member, report, now, interval);
  update_flush_stall(member, storage, now, interval);
  update_fetch_stall(member, storage, now, interval);
  if (member.stall == StorageStall::none) member.stall_start_time = now;
  member.stall = classify_stall(member, storage, now);
  member.report_time = now;
}

// The maximum expires, because a copy of a lost history may report any version.
void ProgressMonitor::update_team_version(TeamProgress& team, const StorageProgress& storage,
                                          Duration now) const {
  const bool is_expired = now - team.version_time > options_.storage_stall_timeout;
  if (storage.applied_version > (is_expired ? 0 : team.applied_version)) {
    team.applied_version = storage.applied_version;
    team.version_time = now;
  }
}

void ProgressMonitor::count_restarts(MemberProgress& member, const NodeReport& report, Duration now,
                                     Duration interval) const {
  const StorageProgress& storage = *report.storage;
  const Version team_version = teams_.at(member.team).applied_version;
  if (std::exchange(member.boot_id, report.boot_id) != report.boot_id) {
    if (member.restart_count++ == 0) member.first_restart_time = now;
    member.restart_version = team_version;
    member.uptime = {};
    member.closed_duration = {};
  }
  member.uptime += interval;
  // A spare never flushes.
  const bool has_caught_up = storage.team == kNoTeam
                                 ? member.uptime >= options_.storage_stall_timeout
                                 : storage.durable_version > member.restart_version;
  if (has_caught_up) member.restart_count = member.stable_process_count = 0;

  // A rebuild or a long replay may take any time. The required uptime doubles, so that restarts
  // cannot repeat the same work without limit.
  const bool is_working =
      member.closed_duration > 0s || storage.durable_version > member.durable_version;
  if (member.restart_count > 0 && is_working &&
      member.uptime >= apply_backoff(options_.storage_flush_timeout, member.stable_process_count)) {
    member.restart_count = 0;
    ++member.stable_process_count;
  }
}

void ProgressMonitor::update_flush_stall(MemberProgress& member, const StorageProgress& storage,
                                         Duration now, Duration interval) {
  TeamProgress& team = teams_[member.team];
  if (storage.applied_version == 0) {
    // The stall outlasts the reopening of an engine, but not a rebuild.
    member.closed_duration += interval;
    if (member.closed_duration > options_.storage_stall_timeout || storage.team == kNoTeam) {
      member.flush_stall = member.unconfirmed_flush_stall = {};
    }
    return;
  }
  member.closed_duration = {};
  const Version previous_version = std::exchange(member.durable_version, storage.durable_version);
  const bool has_flushed = previous_version != storage.durable_version;
  member.unconfirmed_flush_stall += interval;
  if (!has_flushed && team.flush_time < member.report_time) return;
  const Duration stall = std::exchange(member.unconfirmed_flush_stall, {});
  const bool was_team_stalled = stall >= options_.storage_flush_timeout;
  if (!was_team_stalled) member.flush_stall += stall;
  if (!has_flushed) return;

  if (previous_version != 0 && storage.has_complete_copy) team.flush_time = now;
  // For a member that lags behind its team, a flush covers only the duration of its versions.
  const Duration flushed_duration = convert_to_duration(storage.durable_version - previous_version);
  const Duration lag = convert_to_duration(team.applied_version - storage.applied_version);
  member.flush_stall = std::clamp(member.flush_stall - flushed_duration, Duration(), lag);
}

void ProgressMonitor::update_fetch_stall(MemberProgress& member, const StorageProgress& storage,
                                         Duration now, Duration interval) {
  TeamProgress& team = teams_[member.team];
  if (storage.has_complete_copy && storage.fetch_stall == 0s) team.unblocked_fetch_time = now;
  // The timeouts of a dead relay and of dead sources add up to about one storage_stall_timeout.
  if (storage.fetch_stall < 2 * options_.storage_stall_timeout) {
    member.fetch_stall = {};
  } else if (team.unblocked_fetch_time >= member.report_time) {
    member.fetch_stall += interval;
  }
}

StorageStall ProgressMonitor::classify_stall(const MemberProgress& member,
                                             const StorageProgress& storage, Duration now) const {
  const Duration team_flush_time = teams_.at(member.team).flush_time;
  if (member.restart_count >= kRestartLoopCount && team_flush_time > member.first_restart_time) {
    return StorageStall::restart_loop;
  }
  if (member.flush_stall >= options_.storage_flush_timeout) return StorageStall::flush;
  if (storage.rebuild_stall >= options_.storage_stall_timeout &&
      team_flush_time > std::max(now - storage.rebuild_stall, Duration())) {
    return StorageStall::rebuild;
  }
  return member.fetch_stall >= options_.storage_stall_timeout ? StorageStall::fetch
                                                              : StorageStall::none;
}

StorageStall ProgressMonitor::get_stall(NodeId node) const {
  const auto entry = members_.find(node);
  return entry == members_.end() ? StorageStall::none : entry->second.stall;
}

Duration ProgressMonitor::get_stall_duration(NodeId node, Duration now) const {
  if (get_stall(node) == StorageStall::none) return {};
  return now - members_.at(node).stall_start_time;
}

void mark_stalled_joins(const Metadata& metadata, Version position,
                        const ControllerOptions& options, std::vector<NodeStatus>& nodes) {
  for (NodeStatus& node : nodes) {
    const Team* team = metadata.find_team_of_node(node.report.node.id);
    if (team == nullptr || !node.is_alive || !node.report.storage.has_value()) continue;
    const Version joined_version = team->find_member(node.report.node.id)->joined_version;
    if (node.report.storage->joined_version >= joined_version ||
        convert_to_duration(position - joined_version) < options.storage_stall_timeout) {
      continue;
    }
    node.is_suspect = true;
    if (node.storage_stall == StorageStall::none) node.storage_stall = StorageStall::rebuild;
  }
}

}  // namespace cirrus::controller
