#pragma once

#include <vector>

#include "roles/controller/node_registry.h"

namespace cirrus::controller {

// Returns the coordinators that the cluster should have: its sound ones, and healthy nodes of
// further zones up to 2 * replica_count - 1. A member that is drained or has been unhealthy for
// coordinator_replacement_timeout gives way to such a node. Without one it is removed only if it is
// drained, or still failing after coordinator_removal_timeout, and replica_count members are left.
// A failing member stays if its removal would leave an even number.
std::vector<NodeInfo> plan_coordinators(const ClusterState& state, const NodeRegistry& registry,
                                        const ControllerOptions& options);

// Whether each coordinator has reported since the last registration of a node. The set must not
// grow before that, because a new zone may be the only replacement of a member whose failure is
// unnoticed.
bool have_coordinators_reported(const ClusterState& state, const NodeRegistry& registry);

}  // namespace cirrus::controller
