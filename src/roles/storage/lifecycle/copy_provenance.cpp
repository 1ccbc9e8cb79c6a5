#include "roles/storage/lifecycle/copy_provenance.h"

#include <algorithm>

namespace cirrus::storage {

bool may_hold_lost_commits(const CopyProvenance& copy, const History& history,
                           const Metadata& metadata) {
  if (history.is_lost(copy.membership.joined_version, kMetadataDeltaStream) ||
      metadata.is_abandoned(copy.membership.team)) {
    return true;
  }
  if (!copy.point.has_value()) return copy.branch_version != history.branch_version;
  const Version replacement_version = metadata.get_last_replacement_version();
  const auto was_dropped_before_replacement = [&](const HeldRange& held) {
    return held.dropped_version != 0 && held.dropped_version < replacement_version;
  };
  return !history.contains(*copy.point, copy.membership.team) ||
         copy.point->version < replacement_version ||
         std::ranges::any_of(copy.ranges, was_dropped_before_replacement);
}

Membership find_membership(const Metadata& metadata, NodeId node) {
  const Team* team = metadata.find_team_of_node(node);
  if (team == nullptr) return {};
  return {team->id, team->find_member(node)->joined_version};
}

const Team* find_bootstrapped_team(const Metadata& metadata, NodeId node) {
  const Team* team = metadata.find_team_of_node(node);
  const bool is_first_member = team != nullptr && team->seed_version.has_value() &&
                               team->find_member(node)->joined_version == team->created_version;
  return is_first_member ? team : nullptr;
}

VersionMarker make_initial_marker(const Team& team, const History& history) {
  const Version version = team.created_version - 1;
  VersionMarker marker{team.id, version, history.locate_version(version, team.id).timeline};
  if (team.seed_version.has_value()) {
    marker.uncorrected_seed = {team.created_version,
                               team.seed_row_version.value_or(RowVersion{*team.seed_version, true}),
                               team.seed_fork_tenant_number};
  }
  return marker;
}

}  // namespace cirrus::storage
