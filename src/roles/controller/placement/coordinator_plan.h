#pragma once

#include <vector>

#include "roles/controller/node_registry.h"

namespace cirrus::controller {

// Returns the coordinators that the cluster should have: its sound ones, and healthy nodes of
// further zones up to choose_coordinator_count(), spread over the availability zones. A member that
// is drained or has been unhealthy for coordinator_replacement_timeout gives way to such a node.
// Without one it is removed only if it is drained, or still failing after
// coordinator_removal_timeout, and replica_count members are left. A failing member stays if its
// removal would leave an even number. One that is only cut off from the controller is sound.
std::vector<NodeInfo> plan_coordinators(const ClusterState& state, const NodeRegistry& registry,
                                        const ControllerOptions& options);

// Whether the reports of the current coordinators and of `planned_members` allow a change of size.
// Growth needs reports after the last registration of a node, because a new zone may be the only
// replacement of a member whose failure is undetected. A smaller set needs reports after
// `plan_time`, the registry's clock when it was first planned, so that it counts no such member.
bool can_resize_coordinators(const ClusterState& state, const NodeRegistry& registry,
                             const std::vector<NodeInfo>& planned_members, Duration plan_time);

}  // namespace cirrus::controller
