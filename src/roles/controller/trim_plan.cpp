#include "roles/controller/trim_plan.h"

#include <algorithm>
#include <limits>

#include "base/probe.h"

namespace cirrus::controller {
namespace {

const StorageProgress* find_progress(const NodeRegistry& registry, NodeId node, TeamId team) {
  const NodeRecord* record = registry.find_node(node);
  if (record == nullptr || registry.is_foreign(*record)) return nullptr;
  const std::optional<StorageProgress>& progress = record->report.storage;
  return progress && progress->team == team ? &*progress : nullptr;
}

Version compute_team_trim_version(const Team& team, const NodeRegistry& registry,
                                  Duration hold_timeout, size_t min_copy_count) {
  Version all_minimum = std::numeric_limits<Version>::max();
  Version holding_minimum = all_minimum;
  size_t copy_count = 0;
  for (const TeamMember& member : team.members) {
    const StorageProgress* progress = find_progress(registry, member.node.id, team.id);
    const Version version = progress ? progress->retained_version : team.created_version - 1;
    all_minimum = std::min(all_minimum, version);
    if (registry.get_unhealthy_duration(member.node.id) >= hold_timeout) {
      CIRRUS_PROBE("a storage node exceeds trim_hold_timeout");
      continue;
    }
    holding_minimum = std::min(holding_minimum, version);
    if (progress != nullptr && progress->has_complete_copy) ++copy_count;
  }
  return copy_count >= min_copy_count ? holding_minimum : all_minimum;
}

}  // namespace

TrimPlan::TrimPlan(const MetadataPosition& committed, const NodeRegistry& registry,
                   Duration hold_timeout, size_t min_copy_count)
    : metadata_position_(committed.position) {
  streams_.push_back({kMetadataDeltaStream, committed.snapshot_version - 1});
  streams_.push_back({kMetadataSnapshotStream, committed.snapshot_version - 1});
  for (const auto& [id, team] : committed.metadata.get_teams()) {
    streams_.push_back(
        {id, compute_team_trim_version(team, registry, hold_timeout, min_copy_count)});
  }
}

std::vector<Version> TrimPlan::get_trim_versions(const Generation& generation) const {
  std::vector<Version> versions(generation.log_groups.size(), metadata_position_);
  for (const StreamTrim& trim : streams_) {
    Version& version = versions[generation.get_group_index(trim.stream)];
    version = std::min(version, trim.version);
  }
  return versions;
}

void TrimPlan::record_trims(NodeRegistry& registry) const {
  for (const StreamTrim& trim : streams_) registry.record_trim(trim.stream, trim.version);
}

void TrimPlan::retire_generations(ClusterState& state) const {
  std::vector<Generation>& generations = state.generations;
  const Version trim_version = std::ranges::min(get_trim_versions(generations.back()));
  auto oldest_needed = generations.begin();
  while (oldest_needed + 1 != generations.end() &&
         (oldest_needed + 1)->begin_version <= trim_version) {
    ++oldest_needed;
  }
  generations.erase(generations.begin(), oldest_needed);
}

}  // namespace cirrus::controller
