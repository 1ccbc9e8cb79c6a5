#include "roles/controller/disaster_recovery/needed_versions.h"

#include <algorithm>
#include <set>

#include "cluster/disaster_recovery/inventory_requests.h"
#include "roles/controller/disaster_recovery/running_nodes.h"

namespace cirrus::controller {
namespace {

// The ranges of a copy are unknown before its scan, and its stream may create further ones. So each
// copy counts if its team has no complete one at `begin_version`.
Version find_oldest_team_version(const NodeRegistry& registry, Version begin_version) {
  std::set<TeamId> current_teams = {kNoTeam};
  for (const auto& [id, record] : registry.get_records()) {
    const std::optional<StorageProgress>& copy = record.report.storage;
    if (copy && copy->has_complete_copy && copy->durable_version >= begin_version) {
      current_teams.insert(copy->team);
    }
  }
  Version version = begin_version;
  for (const auto& [id, record] : registry.get_records()) {
    const std::optional<StorageProgress>& copy = record.report.storage;
    if (copy && !current_teams.contains(copy->team))
      version = std::min(version, copy->retained_version);
  }
  return version;
}

// Snapshots from before and after a move can lack a range, although both of its teams are current.
Version find_oldest_range_version(const CopyInventory& copies, const History& history,
                                  Version begin_version) {
  RangeMap<bool> current_ranges(kAbsoluteKeyEnd);
  std::vector<std::pair<KeyRange, Version>> old_rows;
  const auto add_copy = [&](const CopyDescription& copy) {
    for (const HeldRange& held : copy.ranges) {
      if (!held.is_complete) continue;
      const bool is_dropped = held.dropped_version != 0;
      const Version version = is_dropped ? held.dropped_version - 1 : copy.point.version;
      // A salvage drops outdated rows too.
      const bool is_age_known = !is_dropped || history.find_branch_before(version) == 0;
      if (version < begin_version) {
        old_rows.emplace_back(held.range, version);
      } else if (is_age_known && history.contains(copy.point, copy.team)) {
        current_ranges.assign(held.range, true);
      }
    }
  };
  for (const auto& [node, copy] : copies) {
    add_copy(copy.description);
    for (const FormerCopy& former : copy.former_copies) add_copy(former.description);
  }
  Version oldest_version = begin_version;
  for (const auto& [range, version] : old_rows) {
    for (const auto is_current : current_ranges.find_intersecting(range.begin, range.end)) {
      if (!is_current.value) oldest_version = std::min(oldest_version, version);
    }
  }
  return oldest_version;
}

}  // namespace

bool may_need_retired_logs(const NodeRegistry& registry, const ClusterState& state) {
  return std::ranges::any_of(registry.get_records(), [&](const auto& entry) {
    const NodeReport& report = entry.second.report;
    if (!report.storage.has_value()) return false;
    const StorageProgress& copy = *report.storage;
    if (copy.is_stranded || copy.is_damaged || report.quarantined_directory_count > 0) return true;
    return copy.team != kNoTeam && (!copy.has_complete_copy ||
                                    copy.durable_version < state.generations.front().begin_version);
  });
}

Task<Version> find_oldest_needed_version(const ControllerContext& context,
                                         const ClusterState& state) {
  const Version begin_version = state.generations.front().begin_version;
  CopyInventory copies = list_storage_nodes(context.registry);
  // A plan waits for a node that does not answer, and any other recovery treats it as absent.
  static_cast<void>(co_await fetch_copy_descriptions(context.transport, copies, {}));
  static_cast<void>(co_await fetch_former_copies(context.transport, copies));
  co_return std::min(find_oldest_team_version(context.registry, begin_version),
                     find_oldest_range_version(copies, state.history, begin_version));
}

}  // namespace cirrus::controller
