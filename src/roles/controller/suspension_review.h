#pragma once

#include <set>

#include "protocol/metadata.h"
#include "roles/controller/node_registry.h"

namespace cirrus::controller {

// Updates `state.team_suspension`: resumes each team that a member follows, and suspends each team
// whose running members have only stranded or damaged copies. `position` is that of `metadata`.
void review_team_suspension(const Metadata& metadata, Version position,
                            const NodeRegistry& registry, Random& random, ClusterState& state);

// Suspends those of `teams` that take commits, each until a member has followed its stream to
// `version`.
void suspend_teams(const std::set<TeamId>& teams, Version version, Random& random,
                   ClusterState& state);

}  // namespace cirrus::controller
