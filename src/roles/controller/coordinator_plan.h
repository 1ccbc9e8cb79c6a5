#pragma once

#include <vector>

#include "roles/controller/node_registry.h"

namespace cirrus::controller {

// Returns the coordinators that the cluster should have: its sound ones, and healthy nodes of
// further zones up to 2 * replica_count - 1. A coordinator that is drained, or has been unhealthy
// for `replacement_timeout`, stays only if fewer than replica_count would be left.
std::vector<NodeInfo> plan_coordinators(const ClusterState& state, const NodeRegistry& registry,
                                        Duration replacement_timeout);

}  // namespace cirrus::controller
