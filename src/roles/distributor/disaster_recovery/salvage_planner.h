#pragma once

// After a forced recovery, the metadata and the storage nodes' copies may be of different versions.
// These functions decide how to make them agree, keeping the newest copy of each range.

#include <optional>
#include <set>

#include "cluster/disaster_recovery/salvage_sources.h"
#include "roles/distributor/metadata_editor.h"

namespace cirrus::distributor {

// Returns the teams, other than `blocked_teams`, whose streams no copy follows.
std::set<TeamId> find_teams_to_abandon(const SalvageSources& sources,
                                       const std::set<TeamId>& blocked_teams);

// Returns the nodes that follow their streams, but must stop because their copies are incomplete,
// contradict the metadata, are older than the newest data, or hold a range of an abandoned team.
std::set<NodeId> find_copies_to_strand(const SalvageSources& sources,
                                       const std::set<TeamId>& blocked_teams);

// Gives each range of an abandoned team to its best stranded copy, which seeds a new team. A range
// without a copy becomes empty. Returns nothing if no node could own such a range.
// Requires: find_copies_to_strand() returns nothing, and the metadata has its final tenants.
std::optional<Changes> plan_salvage(const SalvageSources& sources,
                                    const std::set<TeamId>& blocked_teams, TeamId next_team_id);

}  // namespace cirrus::distributor
