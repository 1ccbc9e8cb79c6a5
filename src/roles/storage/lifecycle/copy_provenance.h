#pragma once

// Relates a stored copy to the cluster's history and metadata. There is no I/O.

#include <optional>

#include "protocol/cluster_state.h"
#include "protocol/salvage_messages.h"
#include "roles/storage/persistence/disk_format.h"

namespace cirrus::storage {

// The origin of a stored copy's rows.
struct CopyProvenance {
  Membership membership;
  Version branch_version = 0;         // See Manifest::branch_version.
  std::optional<HistoryPoint> point;  // Unset if the engine is unreadable.
  std::vector<HeldRange> ranges;
};

// Whether `copy` may have commits that the current history has lost. Other nodes' copies then do
// not make it redundant.
bool may_hold_lost_commits(const CopyProvenance& copy, const History& history,
                           const Metadata& metadata);

// Returns a membership of kNoTeam if `node` is a spare.
Membership find_membership(const Metadata& metadata, NodeId node);

// Returns the team of `node` if a lossy recovery has created it from a copy on that node.
const Team* find_bootstrapped_team(const Metadata& metadata, NodeId node);

// Returns the marker of a copy just before the first entry of the stream of `team`.
VersionMarker make_initial_marker(const Team& team, const History& history);

}  // namespace cirrus::storage
