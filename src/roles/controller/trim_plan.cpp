#include "roles/controller/trim_plan.h"

#include <algorithm>
#include <limits>

namespace cirrus::controller {
namespace {

const StorageProgress* find_progress(const NodeRegistry& registry, NodeId node, TeamId team) {
  const NodeRecord* record = registry.find_node(node);
  if (record == nullptr) return nullptr;
  const std::optional<StorageProgress>& progress = record->report.storage;
  return progress && progress->team == team ? &*progress : nullptr;
}

// Whether members follow the stream, but each lacks an owned range. A recovery plan may then need
// the versions that they have passed, for older rows of that range on another team.
bool follows_without_rows(const Team& team, const NodeRegistry& registry) {
  bool has_open_copy = false;
  for (const TeamMember& member : team.members) {
    const StorageProgress* progress = find_progress(registry, member.node.id, team.id);
    if (member.is_released() || progress == nullptr) continue;
    if (progress->has_complete_copy) return false;
    has_open_copy |= progress->applied_version > 0;
  }
  return has_open_copy;
}

Version compute_team_trim_version(const Team& team, const NodeRegistry& registry) {
  Version trim_version = follows_without_rows(team, registry) ? team.created_version - 1
                                                              : std::numeric_limits<Version>::max();
  for (const TeamMember& member : team.members) {
    if (member.is_released()) continue;
    const StorageProgress* progress = find_progress(registry, member.node.id, team.id);
    const Version version = progress ? progress->retained_version : team.created_version - 1;
    trim_version = std::min(trim_version, version);
  }
  return trim_version;
}

}  // namespace

TrimPlan::TrimPlan(const MetadataPosition& committed, const NodeRegistry& registry, bool has_backup)
    : metadata_position_(committed.position), backup_hold_(has_backup, registry) {
  streams_.push_back({kMetadataDeltaStream, committed.snapshot_version - 1});
  streams_.push_back({kMetadataSnapshotStream, committed.snapshot_version - 1});
  for (const auto& [id, team] : committed.metadata.get_teams()) {
    streams_.push_back({id, compute_team_trim_version(team, registry), team.is_blocking_trim});
  }
}

std::vector<Version> TrimPlan::get_trim_versions(const Generation& generation) const {
  return compute_trim_versions(generation, backup_hold_.get_trim_limit());
}

std::vector<TrimMessage> TrimPlan::make_messages(const Generation& generation) const {
  const Version max_version = std::min(metadata_position_, backup_hold_.get_trim_limit());
  std::vector<TrimMessage> messages;
  for (const Version version : get_trim_versions(generation))
    messages.push_back({.version = version, .spill_version = max_version});
  for (const StreamTrim& trim : streams_) {
    TrimMessage& message = messages[generation.get_group_index(trim.stream)];
    if (trim.is_held) {
      message.held_streams.push_back(trim.stream);
    } else {
      message.spill_version = std::min(message.spill_version, trim.version);
    }
  }
  return messages;
}

std::vector<Version> TrimPlan::compute_trim_versions(const Generation& generation,
                                                     Version max_version) const {
  std::vector<Version> versions(generation.log_groups.size(),
                                std::min(metadata_position_, max_version));
  for (const StreamTrim& trim : streams_) {
    Version& version = versions[generation.get_group_index(trim.stream)];
    version = std::min(version, trim.version);
  }
  return versions;
}

void TrimPlan::retire_generations(ClusterState& state) const {
  std::vector<Generation>& generations = state.generations;
  const Version trim_version = std::ranges::min(compute_trim_versions(
      generations.back(), backup_hold_.get_retirement_limit(generations, metadata_position_)));
  auto oldest_needed = generations.begin();
  while (oldest_needed + 1 != generations.end() &&
         (oldest_needed + 1)->begin_version <= trim_version) {
    ++oldest_needed;
  }
  generations.erase(generations.begin(), oldest_needed);
}

}  // namespace cirrus::controller
