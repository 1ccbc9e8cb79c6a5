#pragma once

#include <set>

#include "protocol/metadata.h"
#include "roles/controller/node_registry.h"

namespace cirrus::controller {

// Updates `state.team_suspension`: resumes each team that a member follows, and suspends each team
// whose running members have only stranded or damaged copies. `position` is that of `metadata`.
void reconcile_team_suspension(const Metadata& metadata, Version position,
                               const NodeRegistry& registry, Random& random, ClusterState& state);

// Suspends those of `teams` that take commits, each until a member has followed its stream to
// `version`.
void suspend_teams(const std::set<TeamId>& teams, Version version, Random& random,
                   ClusterState& state);

// Returns a commit proxy of `view` whose node has yet to report that view, and so may still admit
// the commits of a team that it suspends.
std::optional<Address> find_proxy_without_view(const ClusterView& view,
                                               const NodeRegistry& registry);

}  // namespace cirrus::controller
